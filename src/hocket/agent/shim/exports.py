"""The variables that a job's script has exported, for `after_save`. Later sources prevail:

    the job's, as the server's first process has them
    the latest of: a command's; a step's, from its `srun`; a script's at its exit (see `traps`)
    those that it gave to the server's first trainer

No shell tells of its variables while it waits for a command, so they are then read from that
command. No other rank is ever read, since RANK would depend on which lasted longest.
"""

import os
from collections.abc import Iterable, Mapping
from pathlib import Path

from hocket.agent.shim.family import Member
from hocket.agent.shim.launcher import is_shell_name
from hocket.agent.shim.orders import Orders, owner_of
from hocket.agent.shim.shm import lend

_PLACES = "LOCAL_RANK", "SLURM_LOCALID", "OMPI_COMM_WORLD_LOCAL_RANK", "MPI_LOCALRANKID"
_MOST_REPORTED_BYTES = 1 << 22


class Exports:
    def __init__(self, orders: Orders) -> None:
        self._orders = orders
        self._latest: Mapping[str, str] = {}
        self._of_trainer: Mapping[str, str] = {}
        self._reports: int | None = None
        self._read_bytes = 0

    def make_file(self, path: Path) -> None:
        """The one to which scripts add theirs."""
        self._reports = os.open(path, os.O_RDONLY | os.O_CREAT | os.O_EXCL, 0o600)
        lend(path, owner_of(self._orders), self._orders["private_shm"])

    def note_step(self, variables: Mapping[str, str]) -> None:
        self._read_reports()
        self._latest = _of_first_process(variables.items()) or self._latest

    def note_processes(self, members: list[Member], trainers: list[Member]) -> None:
        """A command in the background may be older than the script's last `export`."""
        commands = [it for it in members if it.role in ("unknown", "launcher")]
        commands = [it for it in commands if not it.process.is_fork]
        commands = [it for it in commands if it.parent or not it.process.is_background]
        self._read_reports()
        commands.sort(key=lambda it: it.process.is_background)
        self._latest = _first_among(commands) or self._latest
        self._of_trainer = _first_among(trainers) or self._of_trainer

    def all(self) -> dict[str, str]:
        of_job = next(iter(self._orders["processes"]), {})
        self._read_reports()
        return {**of_job, **self._latest, **self._of_trainer}

    def _read_reports(self) -> None:
        """Those that are new and whole. Each ends with an empty entry."""
        if self._reports is not None:
            news = os.pread(self._reports, _MOST_REPORTED_BYTES, self._read_bytes)
            for report in news.split(b"\0\0")[:-1]:
                self._read_bytes += len(report) + 2
                pairs = _pairs(os.fsdecode(report).split("\0"))
                self._latest = _of_first_process(pairs) or self._latest


def _first_among(members: list[Member]) -> dict[str, str]:
    each = (_of_first_process(_pairs(it.process.variables())) for it in members)
    return next(filter(None, each), {})


def _pairs(entries: list[str]) -> Iterable[tuple[str, str]]:
    return (entry.partition("=")[::2] for entry in entries)


def _of_first_process(pairs: Iterable[tuple[str, str]]) -> dict[str, str]:
    """Empty if they are another's."""
    found = {name: value for name, value in pairs if is_shell_name(name)}
    return found if all(found.get(it, "0") == "0" for it in _PLACES) else {}
