"""Asking whether an allocation has ended. `python -m hocket.guest.landlord NAME` asks Slurm.

Any command will do that takes the allocation's name, and prints `ended` and exits with 0 once
nothing of that allocation can run. $HOCKET_ALLOCATION names the asker's own.
"""

import asyncio
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

from hocket.model import hostlist
from hocket.model.errors import HocketError
from hocket.site.programs import run_program

ENDED, RUNNING = "ended", "running"
OWN_VARIABLE = "HOCKET_ALLOCATION"
ASK_SLURM = sys.executable, "-P", "-m", "hocket.guest.landlord"
ANSWER_S, ASK_AGAIN_S = 30.0, 1.0

_OVER = {
    *("BOOT_FAIL", "CANCELLED", "COMPLETED", "DEADLINE", "FAILED", "NODE_FAIL"),
    *("OUT_OF_MEMORY", "PREEMPTED", "TIMEOUT"),
}
_STAY = "~"  # which no name of a landlord's has


def stay_name(lease: str, number: int) -> str:
    """What the site calls a named machine when that joins for the second time or a later one."""
    return f"{lease}{_STAY}{number}" if number > 1 else lease


def lease_of(allocation: str) -> str:
    """What the landlord calls it."""
    return allocation.partition(_STAY)[0]


def has_ended(command: Sequence[str], allocation: str, own: str) -> bool:
    """Raises if the command says neither."""
    line, variables = [*command, lease_of(allocation)], {OWN_VARIABLE: lease_of(own)}
    code, output = asyncio.run(run_program(line, ANSWER_S, variables=variables))
    if code != 0 or output not in (ENDED, RUNNING):
        raise HocketError(f"it is not known whether {allocation} has ended ({output[-300:]})")
    return output == ENDED


class Step(NamedTuple):
    """To a guest, one `srun` is an allocation. A job that is requeued numbers its steps anew."""

    cluster: str
    job: str
    step: str
    restarts: int

    @classmethod
    def of(cls, variables: Mapping[str, str]) -> Self:
        job, step = variables["SLURM_JOB_ID"], variables["SLURM_STEP_ID"]
        restarts = int(variables.get("SLURM_RESTART_COUNT", 0))
        return cls(variables.get("SLURM_CLUSTER_NAME", "slurm"), job, step, restarts)

    @classmethod
    def named(cls, name: str) -> Self:
        if not (found := re.fullmatch(r"(.+)-(\d+)\.(\d+)(?:\+(\d+))?", name)):
            raise HocketError(f"{name} is not a step of Slurm's")
        return cls(found[1], found[2], found[3], int(found[4] or 0))

    @property
    def name(self) -> str:
        return f"{self.cluster}-{self.job}.{self.step}" + f"+{self.restarts}" * bool(self.restarts)


class Lease(NamedTuple):
    """What Slurm now says of a running job."""

    end_s: float | None
    nodes: frozenset[str]


def lease_of_step(name: str, node: str) -> Lease | None:
    """Of the asker's own step, which runs on this node. None without Slurm's `squeue`."""
    if not _slurms_own("squeue"):
        return None
    job = Step.named(name).job
    for row in _squeue(f"--jobs={job}", "--format=%A %T %L %e %N"):
        with suppress(ValueError):
            number, state, left, end, nodes = row
            if (number, state) == (job, "RUNNING") and node in (names := hostlist.expand(nodes)):
                has_end = end.isdecimal() and left != "UNLIMITED"
                return Lease(float(end) if has_end else None, frozenset(names))
    raise HocketError(f"squeue did not show the job {job} as running on {node}")


def with_true_restarts(name: str) -> str:
    """The name of this running step, with Slurm's own count if its `squeue` is here.

    A job inherits SLURM_RESTART_COUNT from one that submits it, and `srun --jobid` sets none.
    """
    own, give_up_s = Step.named(name), time.monotonic() + ANSWER_S
    while _slurms_own("squeue"):
        try:
            state, restarts, _ = _jobs(own)[own.job]
            if state != "RUNNING":  # so the count may be that of its next run
                raise HocketError(f"the job {own.job} is {state}")
            return own._replace(restarts=int(restarts)).name
        except HocketError as error:
            if time.monotonic() > give_up_s:
                raise HocketError(f"cannot learn which run of its job this is: {error}") from None
        time.sleep(ASK_AGAIN_S)
    return name


def slurm_has_ended(asked: Step, own: Step) -> bool:
    """Slurm soon forgets a job, so a list without it must count. But only one that has the asker.

    A job that is COMPLETING or SUSPENDED still has its processes.
    """
    if asked.cluster != own.cluster:
        raise HocketError(f"it is of the cluster {asked.cluster}, and this is {own.cluster}")
    jobs = _jobs(own)
    if asked.job not in jobs:
        return True
    state, restarts, shown_as = jobs[asked.job]
    if state in _OVER or (state != "COMPLETING" and int(restarts) > asked.restarts):
        return True
    if state != "RUNNING":
        return False
    steps = {row[0] for row in _squeue("--steps", "--format=%i")}
    if f"{jobs[own.job][2]}.{own.step}" not in steps:
        raise HocketError(f"squeue gave no list with this step, {own.job}.{own.step}")
    if f"{shown_as}.{asked.step}" in steps:
        return False
    _check_steps_are_listed(asked.job)
    return True


def _jobs(own: Step) -> dict[str, list[str]]:
    """The state, count of restarts and shown number of each of this account's."""
    rows = _squeue("--states=all", "--Format=JobID:40,State:40,RestartCnt:40,JobArrayID:80")
    jobs = {row[0]: row[1:] for row in rows if len(row) == 4}
    if own.job not in jobs or len(jobs) < len(rows):
        raise HocketError(f"squeue gave no whole list with this job, {own.job}")
    return jobs


def _check_steps_are_listed(job: str) -> None:
    """With --stepmgr a node keeps them. If it is out of reach, even `scontrol` finds none."""
    shown = _ask("scontrol", "--local", "show", "job", job).split()
    if f"JobId={job}" not in shown:
        raise HocketError(f"scontrol did not show the job {job}")
    if "StepMgrEnabled=Yes" in shown:
        raise HocketError(f"the job {job} manages its own steps, so only its end counts")


def _squeue(*options: str) -> list[list[str]]:
    text = _ask("squeue", "--noheader", "--all", "--local", f"--user={os.getuid()}", *options)
    return [row.split() for row in text.splitlines() if row.strip()]


def _slurms_own(command: str) -> str | None:
    """Hocket's may come first on the PATH."""
    found = filter(None, (shutil.which(command, path=each) for each in os.get_exec_path()))
    outer = (it for it in found if Path(it).resolve().name not in ("hocket", "slurm-command"))
    return next(outer, None)


def _ask(command: str, *options: str) -> str:
    """No variable may narrow its list."""
    if (program := _slurms_own(command)) is None:
        raise HocketError(f"Slurm's {command} is not on the PATH")
    narrowing = "SQUEUE_", "SCONTROL_", "SLURM_CLUSTERS"
    variables = {name: it for name, it in os.environ.items() if not name.startswith(narrowing)}
    line, variables["SLURM_TIME_FORMAT"] = [program, *options], "%s"
    try:
        done = subprocess.run(
            line, env=variables, capture_output=True, text=True, check=False, timeout=ANSWER_S
        )
    except subprocess.TimeoutExpired:
        raise HocketError(f"{command} gave no answer in {ANSWER_S:g} s") from None
    if done.returncode:
        raise HocketError(done.stderr.strip() or f"{command} exited with {done.returncode}")
    return done.stdout


if __name__ == "__main__":
    try:
        steps = Step.named(sys.argv[1]), Step.named(os.environ[OWN_VARIABLE])
        print(ENDED if slurm_has_ended(*steps) else RUNNING)
    except HocketError as error:
        sys.exit(str(error))
