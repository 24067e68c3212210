"""Runs one script as a job in a lab, ends it in some way, and says what became of its work."""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal, NamedTuple

import psutil
from msgspec.structs import replace

from hocket.client import Client, JobSpec
from hocket.client.errors import Refused
from hocket.lab.lab import Lab
from hocket.model.api import JobDetail
from hocket.slurm.batch import batch_job

DEADLINE_S = 120.0
LATE_S = 2.0
FINISH_S = 20.0  # for a script to end by itself, once its trainer may
PUBLISH = "touch published-in-${HOCKET_ATTEMPT-} published"
IMAGE = "image"  # beside the trials' folders
COPY = "cp run/0 kept"  # a script that has this has not saved until it has made the copy
_TRAIN = re.compile(r"\btrain\b(?!\.)")
_STRAIGHT_ON = re.compile(f"(wait|true); {COPY}$")  # the copy is a next command, and in no trap

Event = Literal[
    "stop",
    "cancel",
    "time limit",
    "late cancel",  # the first server's agent hears of it only later
    "silent stop",  # the first server's agent and shim are paused until well past the save limit
    "silent cancel",
    "crash",  # of the last rank
    "shutdown",  # of the last server, where hocket-jobs.service tells the shim first
    "bare shutdown",  # without that unit, so that the job's processes are signalled first
]
Verdict = Literal[
    "saved",
    "declined",  # and it then trained to its end
    "no save",
    "no copy",  # and its status shows that
    "lost in silence",  # its copy
    "endless trap",  # it saved, and is shown as killed because a trap of its own never ended
    "shown wrongly",  # the stop's outcome says otherwise than the files
    "harmed",  # by a stop that it declined
    "hung",
    "published",  # half a model
]


class Case(NamedTuple):
    script: str  # for bash, in which `train` and `publish` stand for commands
    event: Event
    servers: int = 1
    trainer: str | None = None
    after_s: float | None = None  # from the job's start to the event; none: once all ranks train
    save_s: float = 0.2
    after_save: str | None = None
    stoppable: bool = True
    srun: bool = False  # it is a batch script, which runs each trainer so
    contained: bool = False

    @property
    def trains(self) -> bool:
        return bool(_TRAIN.search(self.script))

    def __str__(self) -> str:
        notes = ["on two servers"] * (self.servers > 1) + ["with --trainer"] * bool(self.trainer)
        notes += ["with --after-save"] * bool(self.after_save)
        return f"{', '.join([self.event, *notes])}: {self.script}"


class Result(NamedTuple):
    verdict: Verdict
    detail: str  # what Hocket says of it
    published_later: bool  # not in the attempt that was ended, but in the next


class Trial:
    def __init__(self, lab: Lab, client: Client, folder: Path, case: Case, library: bool) -> None:
        self._lab, self._client, self._folder, self._case = lab, client, folder, case
        self._limit_s = 20.0 if "gloo" in case.script else 6.0
        script = _TRAIN.sub("srun " * case.srun + "python train.py", case.script)
        self._command = "bash", "-c", re.sub(r"\bpublish\b", PUBLISH, script)
        self._variables = {
            "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.defpath]),
            "WITH_LIBRARY": "1" * library,
            "SAVE_S": str(case.save_s),
        }
        if case.contained:
            self._variables |= {"PATH": f"/own:{os.defpath}", "PYTHONPATH": "/own"}

    def run(self) -> Result:
        (self._folder / "run").mkdir(parents=True)
        for each in self._folder, self._folder / "run":
            each.chmod(0o777)
        for name in "train.py", "driver.py":
            shutil.copy(Path(__file__).with_name(name), self._folder)
        self._job = self._client.submit(self._spec()).job
        self._await_the_moment()
        self._strike()
        job = _until(lambda: self._status(_has_an_outcome))
        verdict = self._judge(job) if job else "hung"
        detail = _told(job or self._client.status(self._job))
        self._client.cancel(self._job)
        if not _until(lambda: self._status(lambda job: job.finished_s)):
            verdict = "hung"
        marks = [file.name for file in self._folder.glob("published-in-*")]
        verdict = "published" if self._has_published_early() else verdict
        return Result(verdict, detail, published_later=marks == ["published-in-2"])

    def _spec(self) -> JobSpec:
        case = self._case
        spec = JobSpec(self._command, case.servers, process_per="server")
        if case.srun:
            lines = "#!/bin/bash", f"#SBATCH -N{case.servers} --gpus={case.servers} -o /dev/null"
            (script := self._folder / "job.sh").write_text("\n".join([*lines, self._command[-1]]))
            spec = batch_job(script, self._client.pools())
        if case.contained:
            spec = replace(spec, image=str(self._folder.parent / IMAGE))
        if case.after_save:
            spec = replace(spec, after_save=case.after_save)
        return replace(
            spec,
            env=spec.env | self._variables,
            workdir=str(self._folder),
            stoppable=case.stoppable,
            checkpoint="run" if case.stoppable else None,
            trainer=case.trainer,
            save_limit_s=self._limit_s,
            grace_s=self._limit_s,
        )

    def _await_the_moment(self) -> None:
        if self._case.after_s is None:
            _until(lambda: self._each_rank_has("training-"))
        _until(lambda: self._status(lambda job: job.state not in ("queued", "starting")))
        time.sleep(self._case.after_s or 0.0)

    def _strike(self) -> None:
        event = self._case.event
        if event == "crash":
            (self._folder / "crash").touch()
        elif event == "time limit":
            self._bring_limit_near()
        elif event.endswith("shutdown"):
            shim = self._agent_and_shim(-1)[1]
            if event == "bare shutdown":
                _terminate(shim.children(recursive=True))
                time.sleep(LATE_S)
            _terminate([shim])
        else:
            with self._first_server_deaf():
                (self._client.requeue if event.endswith("stop") else self._client.cancel)(self._job)

    def _bring_limit_near(self) -> None:
        """One that has passed is refused."""
        for tenths in range(5, int(10 * DEADLINE_S), 3):
            with suppress(Refused):
                self._client.update(self._job, time_limit_s=tenths / 10)
                return

    @contextmanager
    def _first_server_deaf(self) -> Iterator[None]:
        how = self._case.event.split()[0]
        count, pause_s = {"late": (1, LATE_S), "silent": (2, 2.5 * self._limit_s)}.get(how, (0, 0))
        paused = self._agent_and_shim(0)[:count] if count else ()
        for each in paused:
            each.suspend()
        try:
            yield
            time.sleep(pause_s)
        finally:
            for each in reversed(paused):
                with suppress(psutil.NoSuchProcess):
                    each.resume()

    def _agent_and_shim(self, node_rank: int) -> tuple[psutil.Process, psutil.Process]:
        agent = self._lab.agents[self._client.status(self._job).tasks[node_rank].server].process
        return agent, next(child for child in agent.children() if child.children())

    def _judge(self, job: JobDetail) -> Verdict:
        outcome = job.stops[0].outcome if job.stops else None
        if outcome == "declined" and not self._has_published_early():
            can_train = (
                "train" in self._case.script.replace("training-", "")
                or "driver" in self._case.script
            )
            return "harmed" if can_train and not self._can_finish() else "declined"
        has_copy = COPY not in self._case.script or (self._folder / "kept").exists()
        has_saved = self._each_rank_has("run/")
        if has_saved and outcome == "killed" and "trap did not end" in job.stops[0].fault:
            return "endless trap"
        if outcome and has_copy and has_saved != (outcome == "saved"):
            return "shown wrongly"
        if has_saved and not has_copy:
            told = _told(job)
            is_shown = "trap" in told and not re.search(r"\bcp \(0\)", told)
            return (
                "no copy"
                if is_shown or _STRAIGHT_ON.search(self._case.script)
                else "lost in silence"
            )
        return "saved" if has_saved else "no save"

    def _can_finish(self) -> bool:
        (self._folder / "finish").touch()
        if not _until(lambda: self._each_rank_has("finished-")):
            return False
        job = _until(lambda: self._status(lambda job: job.finished_s), FINISH_S)
        if job and job.state == "succeeded":
            return job.attempt == 1
        return not self._succeeds_without_hocket()

    def _succeeds_without_hocket(self) -> bool:
        with subprocess.Popen(
            self._command,
            cwd=self._folder,
            env=self._variables,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        ) as script:
            try:
                return script.wait(FINISH_S) == 0
            except subprocess.TimeoutExpired:
                for each in psutil.Process(script.pid).children(recursive=True):
                    with suppress(psutil.NoSuchProcess):
                        each.kill()
                os.killpg(script.pid, signal.SIGKILL)
                return False

    def _has_published_early(self) -> bool:
        return any(self._folder.glob("published*")) and not (self._folder / "finish").exists()

    def _each_rank_has(self, prefix: str) -> bool:
        ranks = range(self._case.servers)
        return all((self._folder / f"{prefix}{rank}").exists() for rank in ranks)

    def _status(self, is_wanted: Callable[[JobDetail], object]) -> JobDetail | None:
        return job if is_wanted(job := self._client.status(self._job)) else None


def _has_an_outcome(job: JobDetail) -> bool:
    """A job that names a checkpoint runs again after a shutdown."""
    runs_again = job.attempt > 1 or job.state == "queued"
    return bool(job.finished_s or runs_again or (job.stops and job.stops[0].took_s is not None))


def _told(job: JobDetail) -> str:
    stops = [f"{stop.outcome} {stop.fault}" for stop in job.stops[:1]]
    return "; ".join(stops + [event.what for event in job.history if ", " in event.what])


def _until(look: Callable, limit_s: float = DEADLINE_S):
    deadline_s, pause_s = time.monotonic() + limit_s, 0.02
    while not (found := look()) and time.monotonic() < deadline_s:
        time.sleep(pause_s := min(0.2, 1.3 * pause_s))
    return found


def _terminate(processes: list[psutil.Process]) -> None:
    for each in processes:
        with suppress(psutil.NoSuchProcess):
            each.terminate()
