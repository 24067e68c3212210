"""Follows a task's launchers in /proc: torchrun (also inside Accelerate), deepspeed and mpirun.

The variables that a launcher gives its workers say which world it has made, whatever options,
scripts and settings files led to that. `worlds` judges them.
"""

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
from hocket.agent.shim.work import program_source, work_digest
from hocket.agent.timeouts import TCP_BACKOFF_S

SEPARATE_VARIABLE = "HOCKET_SEPARATE_WORLDS"  # a launcher that has it set to 1 is not judged
READ_VARIABLE = (
    "HOCKET_LAUNCHERS"  # the kinds in its scripts, if they chose its number of processes
)

_LAUNCHER = re.compile(
    r"torchrun|torch\.distributed\.(run|launch)|accelerate(-launch|\.commands\.\w+)?"
    r"|deepspeed\.launcher\.launch|(mpirun|mpiexec)(\.\w+)?|orterun|prterun|prte"
)
_KINDS = {"accelerate": "accelerate", "deepspeed": "deepspeed", "mpi|orte|prte": "mpirun"}
_TORCHRUN_TITLE = "pt_elastic"  # which it takes after its imports, though not in older releases
_WORKER_VARIABLES = {  # by one that marks a worker: its rank and size, in the world and the server
    "TORCHELASTIC_RESTART_COUNT": ("RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE"),
    "CROSS_RANK": ("RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_SIZE"),
    "OMPI_COMM_WORLD_RANK": tuple(
        f"OMPI_COMM_WORLD_{name}" for name in ("RANK", "SIZE", "LOCAL_RANK", "LOCAL_SIZE")
    ),
}
_ACCELERATE_MARK = "ACCELERATE_MIXED_PRECISION"  # it gives this to whatever it starts
_OF_A_WORLD = {"WORLD_SIZE", "MASTER_ADDR", "PMI_SIZE", "OMPI_COMM_WORLD_SIZE"}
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
    def __init__(self, process: Process, name: str) -> None:
        self.process = process
        self.kind = next((kind for it, kind in _KINDS.items() if re.match(it, name)), "torchrun")
        self.processes = 0  # that it has started on all servers, once that is known
        self.variables = _variables(process)
        self.command = work_digest(arguments := process.arguments(), self.variables)
        self.is_judged = self.variables.get(SEPARATE_VARIABLE) != "1"
        self.world: World | None = None
        self.may_be_a_check: bool | None = None  # until that has been asked
        self.waited_s = self.ran_s = 0.0  # in its rendezvous, and since that
        self.seen_s = time.monotonic()
        self.is_given_a_size = any(re.match("--num[-_]processes", it) for it in arguments)
        self._has_begun = False  # its rendezvous
        settings = "".join([*arguments, self.variables.get("PET_RDZV_CONF", "")])
        self._may_be_stuck = "last_call_timeout" not in settings  # or it waits on purpose

    def find_world(self) -> World | None:
        for child in self.process.children():
            variables, arguments = _variables(child), child.arguments()
            if self._has_started_only(variables, arguments):
                with suppress(ValueError):
                    self.processes = int(variables.get("WORLD_SIZE", 1))
            if any(arguments) and (place := self._place_of(variables, arguments)):  # else it ended
                rank, size, local, here = place
                self.processes = size
                starter = repr([self.variables.get(it) for it in ("SLURM_PROCID", "RANK")])
                source = program_source(self.process.pid, arguments) if rank == local else ""
                work = work_digest(arguments, self.variables, source)
                return World(work, size, -(-size // max(here, 1)), rank == local, starter)
        return None

    def pass_time(self, now: Process, passed_s: float) -> None:
        """A slow name server can hold up a sound rendezvous for minutes, so that is no waiting."""
        if now.is_paused or not self.is_judged:
            return
        if self.world:
            self.ran_s += passed_s
            return
        protocols = _protocols(now)
        self._has_begun |= now.title == _TORCHRUN_TITLE or b"TCP" in protocols
        if self._has_begun and self._may_be_stuck and b"UDP" not in protocols:
            # Workers that are functions, as with --run-path, have no variables to be known by.
            self.waited_s = 0.0 if any(now.children()) else self.waited_s + passed_s

    def _place_of(self, variables: dict[str, str], arguments: list[str]) -> list[int]:
        """A child's `_WORKER_VARIABLES`, if it is a worker. Accelerate gives a lone one none."""
        given = variables.keys() - self.variables.keys()
        for mark in _WORKER_VARIABLES.keys() & given:
            with suppress(KeyError, ValueError):
                return [int(variables[it]) for it in _WORKER_VARIABLES[mark]]
        is_alone = not variables.keys() & _OF_A_WORLD
        return [0, 1, 0, 1] if is_alone and self._has_started_only(variables, arguments) else []

    def _has_started_only(self, variables: dict[str, str], arguments: list[str]) -> bool:
        """Whether this child is Accelerate's only worker."""
        is_marked = _ACCELERATE_MARK in variables.keys() - self.variables.keys()
        return is_marked and self.process.arguments()[1 - len(arguments) :] == arguments[1:]


class LauncherWatch:
    """One thread calls its methods. Others may copy its fields."""

    def __init__(self) -> None:
        self.launchers: dict[tuple[int, int], Launcher] = {}  # that run now, by id and start
        self.worlds = deque[World](maxlen=_WORLDS_KEPT)  # the latest, ended or not
        self.latest: Launcher | None = None  # of those that no other has started
        self.first: Launcher | None = None  # likewise
        self.has_other_work = False  # a program has done work, outside any launcher that is judged
        self.idle_s = 0.0  # for how long it has run only shells, srun and launchers that wait
        self._scanned_s = 0.0

    def scan(self, roots: Iterable[Process]) -> None:
        found: dict[tuple[int, int], Launcher] = {}
        passed_s = (now_s := time.monotonic()) - (self._scanned_s or now_s)
        is_busy = False
        left = [(root, False) for root in roots]
        given_inputs = {_input_of(root) for root, _ in left}
        for process, is_launched in islice(left, MOST_PROCESSES):  # which grows
            member, key = Member(process, None), (process.pid, process.started)
            if member.process.is_ending or member.role in ("helper", "mount"):
                continue
            if member.role == "filter":  # which is at work of its own, unless the job feeds it
                source = _input_of(process)
                is_busy |= source in given_inputs or not source.startswith("pipe:")
            elif key in self.launchers or _is_launcher(member):
                launcher = found[key] = self.launchers.get(key) or Launcher(process, member.name)
                if not (is_launched or key in self.launchers):
                    self.first, self.latest = self.first or launcher, launcher
                launcher.pass_time(process, passed_s if key in self.launchers else 0.0)
                self.has_other_work |= not launcher.is_judged
                is_busy |= bool(launcher.world) or launcher.waited_s <= 0
            elif member.role in ("unknown", "tool"):
                is_busy = True
                if is_launched:
                    continue  # a trainer, with many threads and helpers
                self.has_other_work |= process.busy_ticks > _WORK_TICKS
            left += ((child, is_launched or key in found) for child in process.children())
        self.launchers, self._scanned_s = found, now_s
        self.idle_s = 0.0 if is_busy else self.idle_s + passed_s

    def wait_anew(self, away_s: float) -> None:
        """After a cut or a pause of that length, in which no launchers could have met."""
        self.idle_s, self._scanned_s = 0.0, time.monotonic()
        for launcher in self.launchers.values():
            launcher.waited_s = -min(away_s, TCP_BACKOFF_S)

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


def _input_of(process: Process) -> str:
    with suppress(OSError):
        return str(Path(f"/proc/{process.pid}/fd/0").readlink())
    return ""


def _variables(process: Process) -> dict[str, str]:
    return dict(each.split("=", 1) for each in process.variables() if "=" in each)


def _protocols(process: Process) -> set[bytes]:
    """Of its open sockets, each by its first three letters."""
    found = set()
    with suppress(OSError):
        for path in Path(f"/proc/{process.pid}/fd").iterdir():
            if str(path.readlink()).startswith("socket:"):
                found.add(os.getxattr(path, "system.sockprotoname")[:3])
    return found
