import subprocess
import sys
from unittest.mock import MagicMock

import psutil

from hocket.agent.shim.family import family_of
from hocket.agent.shim.shells import Shells
from tests.waiting import eventually


def test_a_shell_whose_command_is_still_ending_does_not_wait_for_its_background_jobs():
    """A child that is never collected stands for one that a busy machine is slow to end."""
    program = "import os; os.fork() and os.read(0, 1)"
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE) as parent:
        process = psutil.Process(parent.pid)
        states = [psutil.STATUS_SLEEPING, psutil.STATUS_ZOMBIE]
        eventually(lambda: [it.status() for it in (process, *process.children())] == states)
        (shell,) = family_of([parent.pid])
        shells = Shells({"batch": None}, MagicMock(members=[shell]), None, None, None)
        assert not any(shells._only_waits(shell) for _ in range(3))
