"""What goes into `srun` and comes out of it: its input, its output and its exit code."""

from pathlib import Path

import pytest

from hocket.client import Client
from tests.slurm.test_scripts import output, submit

pytestmark = pytest.mark.usefixtures("as_trainings")

# Runs a command on a pipe that does not block, and that is full until the command's task has run.
ON_A_FULL_PIPE = """
import os, subprocess, sys, time
from contextlib import suppress
reader, writer = os.pipe()
os.set_blocking(writer, False)
with suppress(BlockingIOError):
    while True:
        os.write(writer, b"\\n")
command = subprocess.Popen(sys.argv[1:], stdout=writer, stderr=writer)
os.close(writer)
while not os.path.exists("ran"):
    time.sleep(0.1)
with suppress(subprocess.TimeoutExpired):
    command.wait(2)
print(open(reader).read().strip(), command.wait(), sep="\\n")
os.remove("ran")
"""


def test_srun_waits_for_a_full_pipe_that_does_not_block(client: Client) -> None:
    Path("full.py").write_text(ON_A_FULL_PIPE)
    job = submit("""
        #SBATCH -n1
        python full.py srun sh -c 'echo kept; touch ran'
        python full.py srun sh -c 'touch ran; exit 7'
        """)
    kept, code, complaint, bad_code = output(client, job)
    assert (kept, code, bad_code) == ("kept", "0", "7")
    assert "exit code 7" in complaint


def test_srun_waits_for_input_on_a_pipe_that_does_not_block(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        { until [ -e began ]; do sleep 0.1; done; sleep 1; echo late; } | {
            python -c 'import os; os.set_blocking(0, False)'
            srun sh -c 'touch began; timeout 20 cat'
        }
        """)
    assert output(client, job) == ["late"]


def test_srun_fails_if_its_own_output_is_lost(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        exec 2>/dev/null
        srun echo data >/dev/full; echo $?
        srun sh -c 'echo data; exit 7' >/dev/full; echo $?
        srun --output=/dev/full echo log 2>/dev/full; echo $?
        """)
    assert output(client, job) == ["1", "7", "0"]


def test_only_the_first_attempt_empties_a_file_of_srun(client: Client) -> None:
    Path("kept").write_text("of another job\n")
    job = submit("""
        #SBATCH -n1
        srun -o kept printenv HOCKET_ATTEMPT
        srun -o emptied --open-mode=truncate printenv HOCKET_ATTEMPT
        [ $HOCKET_ATTEMPT = 2 ] || { scontrol requeue $SLURM_JOB_ID; sleep 600; }
        """)
    output(client, job)
    assert (Path("kept").read_text(), Path("emptied").read_text()) == ("1\n2\n", "2\n")


def test_a_task_that_reads_no_input_yet_starves_no_other(client: Client) -> None:
    Path("task").write_text("""
        [ $SLURM_PROCID = 0 ] || until [ -e read ]; do sleep 0.1; done
        cmp - list && echo same; touch read
        """)
    job = submit("\n#SBATCH -n2\nseq 200000 >list; srun sh task <list")
    assert output(client, job) == ["same"] * 2


def test_srun_exits_as_the_first_to_fail_though_its_helper_lives(client: Client) -> None:
    Path("task").write_text("""
        if [ $SLURM_PROCID = 0 ]; then
            until [ -e ready ]; do sleep 0.1; done
            sleep 600 & echo $$ >first; exit 7
        fi
        touch ready
        until [ -s first ] && [ ! -e /proc/$(cat first) ]; do sleep 0.02; done
        sleep 0.1; exit 1
        """)
    job = submit("""
        #SBATCH -N2
        for nodes in 1 2; do srun -N$nodes -n2 sh task 2>/dev/null; echo $?; rm first ready; done
        """)
    assert output(client, job) == ["7", "7"]


def test_a_forked_child_shares_no_connection_to_a_shim(client: Client) -> None:
    Path("forks.py").write_text("""if True:
        import os
        from hocket.client.inside import start_step
        from hocket.client.steps import StepSpec
        with start_step(0, StepSpec(("sleep", "600"))) as step:
            if not os.fork():
                step.signal("SIGCONT")
                os._exit(0)
            os.wait()
            print(step.write(b"to no input"))
            step.signal("SIGTERM")
            print([event.code for event in step.events()])
        """)
    counted = "from hocket.client import inside\nsend = inside._Shim._send\n" + (
        "def checked(*all):\n"
        "    try: return send(*all)\n"
        "    except inside.OutcomeUnknown: print('a connection was spoilt'); raise\n"
        "inside._Shim._send = checked\nimport forks"
    )
    Path("counted.py").write_text(counted)
    assert output(client, submit("\n#SBATCH -n1\npython counted.py")) == ["False", "[143]"]
