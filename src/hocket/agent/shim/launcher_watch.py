"""Follows a task's launchers in /proc: torchrun (also inside Accelerate), deepspeed and mpirun.

The variables that a launcher gives its workers say which world it has made, whatever options,
scripts and settings files led to that. `worlds` judges them. Standard library only, for the shim.
"""

import hashlib
import os
import re
import time
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from hocket.agent.shim.family import MOST_PROCESSES, Member
from hocket.agent.shim.process_tree import Process

SEPARATE_VARIABLE = "HOCKET_SEPARATE_WORLDS"  # a launcher that has it set to 1 is not judged

_LAUNCHER = re.compile(
    r"torchrun|torch\.distributed\.(run|launch)|accelerate(-launch|\.commands\.\w+)?"
    r"|deepspeed\.launcher\.launch|(mpirun|mpiexec)(\.\w+)?|orterun|prterun|prte"
)
_TORCHRUN_TITLE = "pt_elastic"  # which it takes after its imports, as its rendezvous begins
_WORKER_VARIABLES = {  # by one that marks a worker: its rank and size, in the world and the server
    "TORCHELASTIC_RESTART_COUNT": ("RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE"),
    "CROSS_RANK": ("RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_SIZE"),
    "OMPI_COMM_WORLD_RANK": tuple(
        f"OMPI_COMM_WORLD_{name}" for name in ("RANK", "SIZE", "LOCAL_RANK", "LOCAL_SIZE")
    ),
}
_DIFFERS_BY_SERVER = re.compile(  # without the user's meaning to give each other work
    r"(HOCKET|SLURMD?|PET|APPTAINER|SINGULARITY|ENROOT|XDG)_.*|.*(RANK|VISIBLE_DEVICES|PORT|ADDR)"
    r"|PATH|HOSTNAME|TMPDIR|OLDPWD"
)
_TASK_S_NAME = re.compile(r"hocket-[0-9a-f]{16}")  # in the paths of its files in /dev/shm
_LOCAL_RANK_OPTION = re.compile(r"--local[-_]rank=\d+")
_WORK_TICKS = 80  # of processor time: more than a script's small commands take
_WORLDS_KEPT = 32


class World(NamedTuple):
    """This server's part of what one launcher has started."""

    work: str  # a digest of the workers' command line, and of the user's variables
    size: int
    servers: int
    has_rank_zero: bool
    starter: str  # which of the task's processes, or of a step's, led to it


class Launcher:
    def __init__(self, process: Process) -> None:
        self.process = process
        self.variables = _variables(process)
        self.command = self._digest(arguments := process.arguments())
        self.is_judged = self.variables.get(SEPARATE_VARIABLE) != "1"
        self.world: World | None = None
        self.waited_s = self.ran_s = 0.0  # in its rendezvous, and since that
        self.seen_s = time.monotonic()
        settings = "".join([*arguments, self.variables.get("PET_RDZV_CONF", "")])
        self._may_be_stuck = "last_call_timeout" not in settings  # or it waits on purpose

    def find_world(self) -> World | None:
        for child in self.process.children():
            variables, arguments = _variables(child), child.arguments()
            for mark in _WORKER_VARIABLES.keys() & variables.keys() - self.variables.keys():
                with suppress(KeyError, ValueError, ZeroDivisionError):
                    rank, size, local, here = (int(variables[it]) for it in _WORKER_VARIABLES[mark])
                    starter = repr([self.variables.get(it) for it in ("SLURM_PROCID", "RANK")])
                    if any(arguments):  # or else it has just ended
                        work = self._digest(arguments)
                        return World(work, size, -(-size // here), rank == local, starter)
        return None

    def pass_time(self, now: Process, passed_s: float) -> None:
        """A slow name server can hold up a sound rendezvous for minutes, so that is no waiting."""
        if now.is_paused or not self.is_judged:
            return
        if self.world:
            self.ran_s += passed_s
        elif now.title == _TORCHRUN_TITLE and self._may_be_stuck and not _has_udp(now):
            # Workers that are functions, as with --run-path, have no variables to be known by.
            self.waited_s = 0.0 if any(now.children()) else self.waited_s + passed_s

    def _digest(self, arguments: list[str]) -> str:
        words = [word for word in arguments if not _LOCAL_RANK_OPTION.fullmatch(word)]
        own = sorted(it for it in self.variables.items() if not _DIFFERS_BY_SERVER.fullmatch(it[0]))
        text = _TASK_S_NAME.sub("", repr([words, own, self.variables.get("SLURM_STEP_ID")]))
        return hashlib.sha256(text.encode()).hexdigest()[:16]


class LauncherWatch:
    """One thread calls its methods. Others may copy its fields."""

    def __init__(self) -> None:
        self.launchers: dict[tuple[int, int], Launcher] = {}  # that run now, by id and start
        self.worlds = deque[World](maxlen=_WORLDS_KEPT)  # the latest, ended or not
        self.has_other_work = False  # a program has done work, outside any launcher that is judged
        self.idle_s = 0.0  # for how long it has run only shells, srun and launchers that wait
        self._scanned_s = 0.0

    def scan(self, roots: Iterable[Process]) -> None:
        found: dict[tuple[int, int], Launcher] = {}
        passed_s = (now_s := time.monotonic()) - (self._scanned_s or now_s)
        is_busy = False
        left = [(root, False) for root in roots]
        for process, is_launched in islice(left, MOST_PROCESSES):  # which grows
            member, key = Member(process, None), (process.pid, process.started)
            if member.process.is_ending or member.role in ("helper", "filter", "mount"):
                continue
            if key in self.launchers or _is_launcher(member):
                launcher = found[key] = self.launchers.get(key) or Launcher(process)
                launcher.pass_time(process, passed_s if key in self.launchers else 0.0)
                self.has_other_work |= not launcher.is_judged
                is_busy |= bool(launcher.world) or not launcher.waited_s
            elif member.role in ("unknown", "tool"):
                is_busy = True
                if is_launched:
                    continue  # a trainer, with many threads and helpers
                self.has_other_work |= process.busy_ticks > _WORK_TICKS
            left += ((child, is_launched or key in found) for child in process.children())
        self.launchers, self._scanned_s = found, now_s
        self.idle_s = 0.0 if is_busy else self.idle_s + passed_s

    def find_worlds(self) -> None:
        """Cheap, so that it can be called often enough to see a worker that ends at once."""
        for launcher in self.launchers.values():
            if not launcher.world and (world := launcher.find_world()):
                if launcher.is_judged:
                    self.worlds.append(world)
                launcher.world = world


def _is_launcher(member: Member) -> bool:
    is_named_so = member.process.title == _TORCHRUN_TITLE or _LAUNCHER.fullmatch(member.name)
    return bool(is_named_so) and not member.process.is_fork and member.role != "shell"


def _variables(process: Process) -> dict[str, str]:
    return dict(each.split("=", 1) for each in process.variables() if "=" in each)


def _has_udp(process: Process) -> bool:
    with suppress(OSError):
        for path in Path(f"/proc/{process.pid}/fd").iterdir():
            is_socket = str(path.readlink()).startswith("socket:")
            if is_socket and os.getxattr(path, "system.sockprotoname").startswith(b"UDP"):
                return True
    return False
