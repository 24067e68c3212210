"""A replica, relay or agent of a lab, which tests may kill, pause and start again."""

import signal
from collections.abc import Sequence
from pathlib import Path

import psutil

from hocket.lab.processes import is_alive, kill, send_signal, with_descendants
from hocket.lab.reaper import Reaper
from hocket.lab.teardown import store_members


class Node:
    """One such process. Changes to `command` and `environment` hold from its next start."""

    def __init__(
        self, folder: Path, command: Sequence[str], reaper: Reaper, has_disk: bool = True
    ) -> None:
        folder.mkdir(parents=True)
        self.name = folder.name
        self.data = folder / "data"  # its disk
        self.runtime = folder / "run"  # what a power cut would clear
        self.log = folder / "log"
        self.command = [*command, f"--data={self.data}"] if has_disk else [*command]
        self.environment: dict[str, str] = {}
        self.process: psutil.Process | None = None
        self._pid_file = folder / "pid"
        self._reaper = reaper

    @property
    def alive(self) -> bool:
        return self.process is not None and is_alive(self.process)

    def start(self) -> None:
        if not self.alive:
            self.process = self._reaper.spawn(self.command, self.log, self.environment)
            self._pid_file.write_text(f"{self.process.pid}\n")

    def kill(self, *, children: bool = False) -> None:
        """Kills it, as a crash would. A replica's children are its store member and its planner."""
        kill(self._processes(children))

    def pause(self, *, children: bool = False) -> None:
        send_signal(self._processes(children), signal.SIGSTOP)

    def resume(self) -> None:
        send_signal(self._processes(children=True), signal.SIGCONT)

    def last_words(self) -> str:
        """Without the border that Python draws around a group of errors."""
        lines = (it.strip(" |+-") for it in self.log.read_text(errors="replace").splitlines()[::-1])
        return next(filter(None, lines), "")

    def _processes(self, children: bool) -> list[psutil.Process]:
        itself = [] if self.process is None else [self.process]
        return with_descendants(itself + store_members(self.data)) if children else itself
