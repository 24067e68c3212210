"""The `hocket` command, run as a person would run it."""

import json
import os
import subprocess
import sysconfig
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from hocket.lab.emulated.record import Record, read_records
from hocket.lab.processes import is_alive, variable_of, with_descendants
from tests.waiting import DEADLINE_S, eventually

HOCKET = str(Path(sysconfig.get_path("scripts")) / "hocket")


class Terminal:
    def __init__(self, folder: Path, prefix: Sequence[str] = ()) -> None:
        self.site = folder / "site"
        self._records = folder / "records"
        self.folder = folder
        self.prefix = prefix
        self._command = [*prefix, HOCKET]
        self._place: dict[str, Any] = {
            "cwd": folder,
            "env": {**os.environ, "HOCKET_SITE": str(self.site)},
            "text": True,
        }

    def open(self, line: str) -> subprocess.Popen[str]:
        """Leave a command running. Its standard error can be read."""
        return subprocess.Popen(
            [*self._command, *line.split()], stderr=subprocess.PIPE, **self._place
        )

    def attempt(self, line: str, *more: str) -> subprocess.CompletedProcess[str]:
        command = [*self._command, *line.split(), *more]
        return subprocess.run(
            command, capture_output=True, check=False, timeout=DEADLINE_S, **self._place
        )

    def run(self, line: str, *more: str) -> str:
        result = self.attempt(line, *more)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def json(self, line: str) -> Any:
        return json.loads(self.run(f"{line} --json"))

    def script(self, options: str, script: str) -> str:
        return self.run(f"submit {options} -- sh -c", script)

    def emulate(self, servers: int, truth: str, declared: str | None = None) -> str:
        """Submit an emulated job, by default with its true profile. It runs until cancelled."""
        options = f"--accelerators {8 * servers} --process-per server {declared or truth}"
        job = f"hocket-emulate --loops=-1 --record={self._records} {truth}"
        return self.run(f"submit {options} -- {job}")

    def records(self, job: str) -> list[Record]:
        """By rank."""
        return list(read_records(self._records, job))

    def await_loops(self, job: str, more: int) -> None:
        def loops() -> int:
            return min((len(record.loops) for record in self.records(job)), default=0)

        wanted = loops() + more
        eventually(lambda: loops() >= wanted)

    def lab_processes(self) -> list[psutil.Process]:
        mark = str(self.site.resolve())
        marked = (each for each in psutil.process_iter() if variable_of(each, "HOCKET_LAB") == mark)
        return with_descendants(marked)

    def await_nothing_left_of(self, processes: Sequence[psutil.Process]) -> None:
        eventually(lambda: not any(map(is_alive, processes)))
        assert not self.lab_processes()
        assert not self.site.exists()
