"""What is done to a training. Each fault returns once the job can go on."""

import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

from bench.recipes.training import LIMIT_S, RANKS, Training
from hocket.client import Refused
from hocket.lab.lab import Lab
from hocket.lab.power import processes_of
from hocket.lab.processes import kill, send_signal
from hocket.model import api, routes
from hocket.model.api import FINISHED
from tests.faults.disks import LossyDisk
from tests.waiting import eventually

FAULTS = "stop", "crash", "time_limit", "pause", "power_cut"
ADVISED = "advised_save"  # has a job to itself, where no other save could be taken for it
LONGEST_PAUSE_S = 12.0
NEXT_SAVE_S = 3.0


class Faults:
    def __init__(self, lab: Lab, disk: LossyDisk, training: Training, random: Random) -> None:
        self._lab, self._disk, self._training, self._random = lab, disk, training, random
        self._client, self._job = training.client, training.job

    def strike(self, fault: str, step: int) -> bool:
        """Soon after that step. False if the job has ended first."""

        def has_come() -> bool:
            steps, status = self._training.steps(), self._training.status()
            self._attempt = status.attempt
            is_training = status.state == "running" and steps and steps[-1][0] == status.attempt
            return bool(is_training and len({it for _, it in steps}) >= step)

        if not self._until(has_come):
            return False
        time.sleep(self._random.uniform(0, 0.3))
        try:
            getattr(self, fault)()
        except Refused:
            if self._training.status().state == "running":
                raise
            return False
        return True

    def stop(self) -> None:
        before = len(self._training.status().stops)
        self._client.requeue(self._job)
        self._until(lambda: any(it.took_s for it in self._training.status().stops[before:]))

    def advised_save(self) -> None:
        self.crash(may_wait=False)

    def crash(self, may_wait: bool = True) -> None:
        rank = self._random.randrange(RANKS)
        pid = int((self._training.folder / f"process-{rank}").read_text())
        ours = [it for server in range(RANKS) for it in processes_of(self._lab.folder, server)]
        if may_wait:
            self._perhaps_in_a_save()
        kill([it for it in ours if it.pid == pid])
        self._until_the_attempt_is_over()

    def time_limit(self) -> None:
        """The shortest that is accepted. A drain keeps it queued until it has a long one again."""
        self._client.call(routes.DRAIN, api.Reason("for a new limit"), server=0)
        for limit_s in range(1, int(LIMIT_S)):
            with suppress(Refused):
                self._client.update(self._job, time_limit_s=limit_s)
                break
            if self._training.status().state != "running":
                break
        self._until_the_attempt_is_over()
        with suppress(Refused):  # it has ended
            self._client.update(self._job, time_limit_s=LIMIT_S)
        self._client.call(routes.UNDRAIN, api.Input(), server=0)

    def pause(self) -> None:
        processes = processes_of(self._lab.folder, self._random.randrange(RANKS))
        self._perhaps_in_a_save()
        send_signal(processes, signal.SIGSTOP)
        time.sleep(self._random.uniform(0, LONGEST_PAUSE_S))
        send_signal(processes, signal.SIGCONT)
        self._until(lambda: all(it.took_s is not None for it in self._training.status().stops))

    def power_cut(self) -> None:
        """Of both servers and the checkpoint's disk."""
        self.stop() if self._random.random() < 0.3 else self._perhaps_in_a_save()
        if self._random.random() < 0.5:  # another program's sync makes all names last, but no data
            with (self._training.folder / "run/other.log").open("w") as other:
                os.fsync(other.fileno())
        self._disk.lose_power()
        for server in range(RANKS):
            self._lab.power_off(server)
        self._disk.regain_power()
        self._lab.start()
        self._until_the_attempt_is_over()

    def _perhaps_in_a_save(self) -> None:
        """Returns at once, or within an advised save, or within a stop's."""
        if (moment := self._random.choice(["any", "advised", "stop"])) == "any":
            return
        before, deadline_s = self._files(), time.monotonic() + NEXT_SAVE_S
        if moment == "stop":
            self._client.requeue(self._job)
        while self._files() == before and time.monotonic() < deadline_s:
            time.sleep(0.001)
        time.sleep(10 ** self._random.uniform(-3.5, -0.7))

    def _files(self) -> set[Path]:
        found = os.walk(self._training.folder / "run")
        return {Path(above, it) for above, folders, files in found for it in (*folders, *files)}

    def _until_the_attempt_is_over(self) -> None:
        def is_over() -> bool:
            status = self._training.status()
            return status.attempt > self._attempt or status.state == "queued"

        self._until(is_over)

    def _until(self, condition: Callable[[], object]) -> bool:
        eventually(lambda: condition() or self._training.status().state in FINISHED, 600)
        return self._training.status().state not in FINISHED
