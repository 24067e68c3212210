"""Lines that several processes print to one file or one pipe."""

import os
import signal
import subprocess
import sys

import pytest

from hocket.agent.shim.survey import Survey, TaskFacts
from hocket.model.batch import Batch
from tests.agent.shim.ends import python
from tests.agent.shim.test_saving import on_two_slots
from tests.known_bugs import known_bug, the_bug
from tests.waiting import DEADLINE_S

PRINTS = """import glob, os
open(f"ready-{os.environ['RANK']}", "w")
while len(glob.glob("ready-*")) < 2: pass
for _ in range(2000): os.write(1, (os.environ["RANK"] * 99 + "\\n").encode() * 30)"""
AS_SRUN = """import sys
from hocket.slurm.streams import Streams
(streams := Streams({})).open(0, {})
line = sys.argv[1].encode() + b"\\n"
for _ in range(20): streams.write(0, "stdout", line * (500_000 // len(line)))"""


def test_processes_that_share_an_output_file_keep_their_lines_whole(start, tmp_path):
    start(python(PRINTS), trainers=2, output=str(tmp_path / "out"), **on_two_slots()).end()
    assert len(set((tmp_path / "out").read_text().splitlines())) == 2


@pytest.mark.parametrize("length", [99, 9999])
def test_so_do_sruns_that_share_a_pipe(length):
    """The reader begins once both have filled it."""
    srun = f'HOCKET_ATTEMPT=1 {sys.executable} -c "$0"'
    script = f"{{ {srun} {'a' * length} & {srun} {'b' * length}; }} | (sleep 2; cat)"
    lines = subprocess.check_output(["sh", "-c", script, AS_SRUN]).splitlines()
    assert len(set(lines)) == 2


def test_an_srun_that_is_paused_in_a_write_holds_up_no_other():
    reader, writer = os.pipe()
    run, variables = [sys.executable, "-c"], os.environ | {"HOCKET_ATTEMPT": "1"}
    with subprocess.Popen([*run, AS_SRUN, "a"], stdout=writer, env=variables) as first:
        try:
            os.read(reader, 1)
            first.send_signal(signal.SIGSTOP)
            os.waitpid(first.pid, os.WUNTRACED)
            os.read(reader, 1 << 20)
            quiet = [*run, AS_SRUN.replace("500_000", "2"), "b"]
            assert not subprocess.call(quiet, stdout=writer, env=variables, timeout=DEADLINE_S)
        finally:
            first.kill()
            os.close(reader)
            os.close(writer)


@known_bug("its output reaches the file through a pipe")
def test_a_script_finds_in_its_output_file_what_it_has_printed(start, tmp_path):
    tee = "$(until pgrep -s 0 -x tee; do sleep 0.01; done)"
    script = f"tee={tee}; kill -STOP $tee; sleep 1; echo done; cat out >seen; kill -CONT $tee"
    assert start("", 0, batch=Batch(script), output=str(tmp_path / "out")).end().is_success
    with the_bug():
        assert (tmp_path / "seen").read_text() == "done\n"


def test_a_copier_that_is_still_below_its_job_is_not_frozen():
    with subprocess.Popen(["sh", "-c", "read line"], stdin=subprocess.PIPE) as copier:
        facts = TaskFacts({os.getpid()}, set(), [], {}, 15, copiers=frozenset([copier.pid]))
        assert copier.pid not in [it.pid for it in Survey(facts).frozen]
