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
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, Self

from hocket.model.errors import HocketError
from hocket.site.programs import run_program

ENDED, RUNNING = "ended", "running"
OWN_VARIABLE = "HOCKET_ALLOCATION"
ASK_SLURM = sys.executable, "-P", "-m", "hocket.guest.landlord"
ANSWER_S = 30.0

_OVER = {
    *("BOOT_FAIL", "CANCELLED", "COMPLETED", "DEADLINE", "FAILED", "NODE_FAIL"),
    *("OUT_OF_MEMORY", "PREEMPTED", "TIMEOUT"),
}
_REQUEUED = {"PENDING", "RUNNING", "REQUEUE_HOLD", "SPECIAL_EXIT"}


def has_ended(command: Sequence[str], allocation: str, own: str) -> bool:
    """Raises if the command says neither."""
    asking = run_program([*command, allocation], ANSWER_S, variables={OWN_VARIABLE: own})
    code, output = asyncio.run(asking)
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


def slurm_has_ended(asked: Step, own: Step) -> bool:
    """Slurm soon forgets a job, so a list without it must count. But only one that has the asker.

    A job that is COMPLETING or SUSPENDED still has its processes.
    """
    if asked.cluster != own.cluster:
        raise HocketError(f"it is of the cluster {asked.cluster}, and this is {own.cluster}")
    rows = _squeue("--states=all", "--Format=JobID:40,State:40,RestartCnt:40,JobArrayID:80")
    jobs = {row[0]: row[1:] for row in rows if len(row) == 4}
    if own.job not in jobs or len(jobs) < len(rows):
        raise HocketError(f"squeue gave no whole list with this job, {own.job}")
    if asked.job not in jobs:
        return True
    state, restarts, shown_as = jobs[asked.job]
    if state in _OVER or (state in _REQUEUED and int(restarts) > asked.restarts):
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


def _ask(command: str, *options: str) -> str:
    """Slurm's own, though Hocket's may come first on the PATH. No variable may narrow its list."""
    found = filter(None, (shutil.which(command, path=each) for each in os.get_exec_path()))
    outer = (it for it in found if Path(it).resolve().name not in ("hocket", "slurm-command"))
    if (program := next(outer, None)) is None:
        raise HocketError(f"Slurm's {command} is not on the PATH")
    narrowing = "SQUEUE_", "SCONTROL_", "SLURM_CLUSTERS"
    variables = {name: it for name, it in os.environ.items() if not name.startswith(narrowing)}
    line = [program, *options]
    done = subprocess.run(line, env=variables, capture_output=True, text=True, check=False)
    if done.returncode:
        raise HocketError(done.stderr.strip() or f"{command} exited with {done.returncode}")
    return done.stdout


if __name__ == "__main__":
    try:
        steps = Step.named(sys.argv[1]), Step.named(os.environ[OWN_VARIABLE])
        print(ENDED if slurm_has_ended(*steps) else RUNNING)
    except HocketError as error:
        sys.exit(str(error))
