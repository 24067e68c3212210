"""Every end of a batch job comes to the same, whichever component has its trainer."""

import sys
import time
from pathlib import Path

import pytest

from hocket.client import Client
from hocket.lab.lab import Lab
from tests.known_bugs import known_bug, the_bug
from tests.slurm.test_components import sbatch, states
from tests.slurm.test_scripts import printed
from tests.waiting import DEADLINE_S, eventually

pytestmark = pytest.mark.usefixtures("commands")

SHAPES = {
    "one": ("#SBATCH -N2 --gpus-per-node=8", "-r1 -N1 -n1"),
    "two": ("#SBATCH -N1 --gpus-per-node=8\n#SBATCH hetjob\n#SBATCH -G8", "--het-group=1 -n1"),
}
TRAINER = "trap 'touch saved; exit 0' TERM; touch began; sleep 600 & wait"
SAVES_WITH_ITS_PEER = """
import os, signal, time
rank = os.environ["SLURM_PROCID"]
signal.signal(signal.SIGTERM, lambda *_: print(file=open("warned" + rank, "a"), flush=True))
open("began" + rank, "w")
while not (os.path.exists("warned0") and os.path.exists("warned1")):
    time.sleep(0.1)
open("saved" + rank, "w")
"""
SAVES_ALONE = """
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: open("saved", "w") and sys.exit(0))
open("began", "w")
time.sleep(600)
"""


@pytest.fixture(params=SHAPES)
def script(request: pytest.FixtureRequest) -> str:
    """Its beginning. Like most, its trainer saves when it is told to end, and exits with 0."""
    lines, where = SHAPES[request.param]
    return f'\n{lines}\ntrain() {{ srun {where} sh -c "${{1:-{TRAINER}}}"; }}\n'


def ends(client: Client, job: str) -> set[str]:
    return {line.partition("|")[2].split()[0] for line in states(client, job)}


def test_it_publishes_nothing_at_its_time_limit(client: Client, script: str) -> None:
    job = sbatch(f"{script}train; touch published", "--time=0:10")
    follower = printed(f"sbatch --parsable -d afterok:{job} --wrap true")
    assert ends(client, job) == {"TIMEOUT"} and not Path("published").exists()
    assert client.wait(follower, DEADLINE_S).state == "cancelled"


@pytest.mark.parametrize("end", ["scancel {}", "scancel --name victim", "scontrol requeue {}"])
def test_nor_if_its_script_is_the_last_to_hear(
    lab: Lab, client: Client, script: str, end: str
) -> None:
    job = sbatch(f"{script}[ $SLURM_RESTART_COUNT ] && exit; train; touch published", "-J victim")
    eventually(Path("began").exists)
    (agent := lab.agents[client.status(job).tasks[0].server]).kill()
    try:
        printed(end.format(job))
        eventually(Path("saved").exists)
        eventually(lambda: all(it.finished_s or it.state == "queued" for it in later(client, job)))
    finally:
        agent.start()
    assert client.wait(job, DEADLINE_S).state == ("succeeded" if "requeue" in end else "cancelled")
    assert not Path("published").exists()


@pytest.mark.parametrize("end", ["scancel {}", "scancel {}+1"])
def test_a_step_that_follows_its_peer_in_another_component_awaits_the_word(
    lab: Lab, client: Client, end: str
) -> None:
    follow = "touch follows; until [ -e saved ]; do sleep 0.05; done; echo left"
    steps = f'srun --het-group=1 sh -c "{TRAINER}" &\nsrun -o seen sh -c "{follow}"'
    job = sbatch(f"\n{SHAPES['two'][0]}\n{steps}\ntouch published")
    eventually(lambda: Path("began").exists() and Path("follows").exists())
    (agent := lab.agents[client.status(job).tasks[0].server]).kill()
    try:
        printed(end.format(job))
        eventually(lambda: Path("seen").read_text() and later(client, job)[0].finished_s)
        time.sleep(1)  # for a script that is not held
        assert not Path("published").exists()
    finally:
        agent.start()
    ended, goes_on = client.wait(f"{job}+0", DEADLINE_S), "+" in end
    assert ended.state == ("succeeded" if goes_on else "cancelled")
    assert Path("published").exists() == goes_on


def test_a_tasks_own_srun_ends_well_beside_a_step_in_another_component(client: Client) -> None:
    sizes = "#SBATCH -N2 --gpus-per-node=8\n#SBATCH hetjob\n#SBATCH -n1"
    beside = "srun --het-group=1 sh -c 'touch began; until [ -e done ]; do sleep 0.1; done' &"
    inner = "until [ -e began ]; do sleep 0.1; done; srun -r1 -N1 -n1 srun --overlap -N1 -n1 true"
    job = sbatch(f"\n{sizes}\n{beside}\n{inner}; echo $? >done; wait")
    client.wait(job, DEADLINE_S)
    assert Path("done").read_text() == "0\n", Path("err").read_text()


def later(client: Client, job: str):
    return client.status(job).parts[1:]


def test_it_requeues_itself_whole_at_its_time_limit(client: Client, script: str) -> None:
    trap = "trap 'until [ -e saved ]; do sleep 0.1; done; scontrol requeue $SLURM_JOB_ID' TERM"
    again = "[ $SLURM_RESTART_COUNT ] && { train 'touch finished'; exit; }"
    job = sbatch(f"{script}{again}\n{trap}\ntrain & wait $!", "--time=0:10")
    assert client.wait(job, DEADLINE_S).state == "succeeded" and Path("finished").exists()


@known_bug("a later component is warned only after the script's grace")
def test_an_end_that_begins_in_the_script_warns_all_its_tasks_once(client: Client) -> None:
    Path("task.py").write_text(SAVES_WITH_ITS_PEER)
    begin = f"[ $SLURM_RESTART_COUNT ] && exit\nsrun --het-group=0,1 {sys.executable} task.py &"
    began = "until [ -e began0 -a -e began1 ]; do sleep 0.1; done"
    end = "scontrol requeue $SLURM_JOB_ID; wait"
    client.wait(sbatch(f"\n{SHAPES['two'][0]}\n{begin}\n{began}\n{end}"), 2 * DEADLINE_S)
    assert Path("warned0").read_text() == Path("warned1").read_text() == "\n"
    with the_bug():
        assert Path("saved0").exists() and Path("saved1").exists()


def test_an_end_that_begins_in_the_script_holds_a_later_components_wrapper(client: Client) -> None:
    Path("task.py").write_text(SAVES_ALONE)
    Path("task.sh").write_text(f"trap : TERM; {sys.executable} task.py; touch published")
    begin = "srun --het-group=1 bash task.sh &\nuntil [ -e began ]; do sleep 0.1; done"
    client.wait(sbatch(f"\n{SHAPES['two'][0]}\n{begin}"), 2 * DEADLINE_S)
    assert Path("saved").exists() and not Path("published").exists()


def test_a_component_that_awaits_its_script_is_pending_for_its_time_limit(client: Client) -> None:
    job = sbatch(f"\n{SHAPES['two'][0]} -t 0:01\nuntil [ -e go ]; do sleep 0.1; done", "-t 10")
    eventually(lambda: later(client, job)[0].state == "held")
    assert printed(f"squeue -h -j {job}+1 -o %r") == "TimeLimit"
    printed(f"scancel --signal=CONT {job}")
    Path("go").touch()
    client.wait(job, DEADLINE_S)


def test_a_follower_waits_for_its_last_task(client: Client, script: str) -> None:
    slow = "trap 'touch told; until [ -e go ]; do sleep 0.1; done; exit' TERM"
    job = sbatch(f'{script}train "{slow}; touch began; sleep 600 & wait"')
    follower = printed(f"sbatch --parsable -d afterany:{job} --wrap true")
    eventually(Path("began").exists)
    awaited = client.status(follower).awaits
    printed(f"scancel {job}")
    eventually(Path("told").exists)
    assert client.status(follower).state == "held"
    assert list(awaited) == ([it.job for it in client.status(job).parts] or [job])
    Path("go").touch()
    assert client.wait(follower, DEADLINE_S).state == "succeeded"


@pytest.mark.parametrize("words", ["--name victim", "--me", "{1} {0}+0"])
def test_its_components_are_cancelled_in_one_entry(client: Client, words: str) -> None:
    job = sbatch(f"\n{SHAPES['two'][0]}\ntouch began; sleep 600", "-J victim")
    eventually(Path("began").exists)
    printed(f"scancel {words.format(job, int(job) + 1)}")
    history = [client.status(it.job).history for it in client.wait(job, DEADLINE_S).parts]
    stops = [(it.at_s, it.what) for own in history for it in own if "is stopping" in it.what]
    assert len(stops) == 2 and len(set(stops)) == 1


def test_the_script_outlives_one_component_but_its_steps_there_fail(client: Client) -> None:
    step = f'{{ srun --het-group=1 -G8 sh -c "{TRAINER}"; echo $? >>codes; }} &'
    job = sbatch(f"\n{SHAPES['two'][0]}\n{step}\n{step}\nwait; touch went-on")
    eventually(lambda: Path("began").exists() and "waiting for other" in Path("err").read_text())
    printed(f"scancel {job}+1")
    assert "component 1 has ended" in client.wait(f"{job}+0", DEADLINE_S).reason
    assert sorted(Path("codes").read_text().split()) == ["1", "255"] and Path("went-on").exists()
