import os
import signal
import subprocess

from hocket.agent.shim.process_tree import find_handlers, read_process
from tests.waiting import eventually


def test_a_shell_s_child_is_no_handler_in_the_moment_before_it_runs_its_command() -> None:
    """Dash's child has the shell's traps until then. The moment is too short to catch it live."""
    with subprocess.Popen(["sh", "-c", "sleep 600; true"], process_group=0) as started:
        try:
            shell = eventually(lambda: read_process(started.pid))
            child = eventually(lambda: next((c for c in shell.children() if not c.is_fork), None))
            trainer = child._replace(caught=1 << signal.SIGTERM - 1)
            for process, count in (trainer, 1), (trainer._replace(is_fork=True), 0):
                found = find_handlers((shell, process), signal.SIGTERM, lambda _: False, True)
                assert len(found) == count
        finally:
            os.killpg(started.pid, signal.SIGKILL)
