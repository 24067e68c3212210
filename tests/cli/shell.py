"""The `hocket` command, run inside the test's own process to save a start-up for each line."""

import json
import shlex
from typing import Any, NamedTuple

import pytest

from hocket.cli.main import run
from tests.waiting import eventually


class Result(NamedTuple):
    code: int
    out: str
    err: str


class Shell:
    def __init__(self, capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch) -> None:
        self._capsys, self._monkeypatch = capsys, monkeypatch
        self.become("admin")

    def become(self, user: str) -> None:
        self._monkeypatch.setenv("HOCKET_USER", user)

    def attempt(self, line: str) -> Result:
        return Result(run(shlex.split(line)), *self._capsys.readouterr())

    def run(self, line: str) -> str:
        result = self.attempt(line)
        assert result.code == 0, result.err
        return result.out.strip()

    def refused(self, line: str) -> str:
        """The one line that a failing command prints."""
        result = self.attempt(line)
        assert result.code != 0
        [complaint] = result.err.splitlines()
        assert complaint.startswith("hocket: ")
        return complaint

    def json(self, line: str) -> Any:
        return json.loads(self.run(f"{line} --json"))

    def why(self, job: str) -> str:
        return " ".join(self.run(f"why {job}").split())

    def script(self, options: str, script: str) -> str:
        return self.run(f"submit --process-per server {options} -- sh -c {shlex.quote(script)}")

    def running(self, options: str) -> str:
        job = self.script(options, "exec sleep 600")
        self.await_state(job, "running")
        return job

    def state(self, job: str) -> str:
        return str(self.json(f"status {job}")["state"])

    def await_state(self, job: str, state: str) -> None:
        eventually(lambda: self.state(job) == state)
