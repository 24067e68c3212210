"""Ends a guest's allocations at random moments, under load and a real Slurm, and judges the record.

    python -m tests.guest.endings FOLDER [--seed 0] [--endings 20] [--oldest]

It needs root, for Slurm's daemons. No check reads the scheduler's log: the client notes what was
acknowledged, and each job notes its start, and whether an earlier attempt still had its lock.
"""

import argparse
import json
import shlex
import subprocess
import sys
import sysconfig
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from random import Random
from threading import Event, Thread

from hocket.client import Client, JobSpec
from hocket.model.api import FINISHED, JobQuery
from hocket.model.errors import HocketError
from hocket.store.programs import find_programs
from tests.slurm.real_slurm import NEWEST, OLDEST
from tests.waiting import eventually

JOB = """exec 9>>locks/$1.$RANK; flock -n 9 || echo $1 >>overlaps
echo $1 $HOCKET_JOB $HOCKET_ATTEMPT $RANK >>starts; trap 'exit 0' TERM
sleep $2 & wait $! && echo $1 $RANK >>ends"""
ENDINGS = "scancel {}", "scancel --signal=KILL {}.0", "scancel {}.0", "scontrol requeue {}"


def shell(line: str) -> str:
    return subprocess.run(line, shell=True, capture_output=True, text=True).stdout


def allocate(nodes: int) -> None:
    options = f"-N{nodes} --exclusive --gpus-per-node=8 --open-mode=append"
    shell(f"sbatch {options} --wrap 'srun hocket up'")


def submit_until(stop: Event, random: Random, acknowledged: dict[str, tuple[str, JobSpec]]) -> None:
    while not stop.wait(0.25):
        name, seconds = f"{random.getrandbits(48):x}", random.choice([0, 0, 1, 3, 8])
        spec = JobSpec(
            ("bash", "-c", JOB, "job", name, str(seconds)),
            accelerators=random.choice([1, 1, 1, 1, 1, 2, 2, 4, 16]),
            process_per="server",
            restarts=random.choice([0, 100]),
        )
        with suppress(HocketError, OSError), Client.for_site(within_s=2) as client:
            acknowledged[name] = client.submit(spec).job, spec


def end_allocations(random: Random, endings: int) -> None:
    """Short pauses end one as it makes the site, joins it or takes the replicas over."""

    def running() -> list[str]:
        while len(shell("squeue -h -t pending,running").splitlines()) < 2:
            allocate(random.choice([1, 1, 2, 3]))
        return shell("squeue -h -t running -o %A").split()

    for _ in range(endings):
        running()
        time.sleep(random.uniform(0, random.choice([4, 15, 35])))
        job = random.choice(eventually(running))
        print(line := random.choice(ENDINGS).format(job), flush=True)
        shell(line)
        if "requeue" in line:
            eventually(lambda job=job: shell(f"squeue -h -t pending -j {job}"))
            shell(f"scontrol update job={job} starttime=now")


def states_at_last(jobs: list[str]) -> dict[str, str] | None:
    with suppress(HocketError), Client.for_site(within_s=5) as client:
        states = {it.job: it.state for it in client.all_jobs(JobQuery(limit=1000))}
        if all(states.get(job, "failed") in FINISHED for job in jobs):
            return states
    return None


def judge(acknowledged: dict[str, tuple[str, JobSpec]], states: dict[str, str]) -> list[str]:
    starts, ends, overlaps = (
        [tuple(line.split()) for line in Path(name).read_text().splitlines()]
        for name in ("starts", "ends", "overlaps")
    )
    found = [f"{name} ran beside its earlier attempt" for (name,) in overlaps]
    found += [f"{start} began twice" for start, times in Counter(starts).items() if times > 1]
    for name, (job, spec) in acknowledged.items():
        runs = {start[1:3] for start in starts if start[0] == name}
        has_ended = all((name, str(rank)) in ends for rank in range(-(-spec.accelerators // 8)))
        if job not in states or (spec.restarts and states[job] != "succeeded"):
            found.append(f"job {job} was lost, and is {states.get(job)}")
        if {number for number, _ in runs} - {job} or (len(runs) > 1 and not spec.restarts):
            found.append(f"job {job} ran as {runs}")
        if states.get(job) == "succeeded" and not has_ended:
            found.append(f"job {job} succeeded without ending")
    return found


def on_the_login_node(seed: int, endings: int) -> None:
    random, stop, acknowledged = Random(seed), Event(), {}
    Path("locks").mkdir()
    Path("overlaps").touch()
    allocate(3)
    load = Thread(target=submit_until, args=[stop, Random(~seed), acknowledged])
    load.start()
    try:
        end_allocations(random, endings)
    finally:
        stop.set()
        load.join()
    shell("scancel --me")
    eventually(lambda: not shell("squeue -h"))
    allocate(4)
    states = eventually(lambda: states_at_last([job for job, _ in acknowledged.values()]), 300)
    shell("hocket down")
    eventually(lambda: not shell("squeue -h"))
    violations = judge(acknowledged, states) + shell("pgrep -af '[m] hocket|/[e]tcd '").splitlines()
    terms = len([*Path("site/guest/terms").glob("*.hosts")])
    counts = Counter(states.get(job) for job, _ in acknowledged.values())
    print(json.dumps({"terms": terms, "acknowledged": counts, "violations": violations}))
    sys.exit(bool(violations))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, which keeps the records")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--endings", type=int, default=20)
    parser.add_argument("--oldest", action="store_true", help="under Slurm 22.05")
    given = parser.parse_args()
    given.folder.mkdir()
    path = f"{sysconfig.get_path('scripts')}:{find_programs().etcd.parent}"
    root = shlex.quote(str(Path(__file__).parents[2]))
    script = f"""export PATH={shlex.quote(path)}:$PATH HOME=$PWD HOCKET_SITE=$PWD/site
        mount -t tmpfs tmpfs /dev/shm
        PYTHONPATH={root} python -c 'from tests.guest.endings import on_the_login_node
on_the_login_node({given.seed}, {given.endings})'"""
    (OLDEST if given.oldest else NEWEST).on_login_node(script, given.folder)


if __name__ == "__main__":
    main()
