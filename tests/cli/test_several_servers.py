"""A command that has changed one server does not end as a refusal, whatever became of the next."""

import os
from pathlib import Path
from typing import Any

import pytest

from hocket.cli.main import run
from hocket.client import Client
from hocket.client.errors import Unavailable
from hocket.model import routes
from tests.scheduler.served import Served


def test_it_says_which_were_changed(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    with Served(tmp_path / "site", replicas=1) as served:
        site = f"--site={served.site.folder}"
        assert run(["drain", "typo", "0", site]) == 1
        assert run(["drain", "1", "typo", "2", "--reason=cable", site]) == os.EX_TEMPFAIL
        assert "no server typo; not tried: 2; done for 1" in capsys.readouterr().err
        assert [it.server for it in served.client().servers() if "cable" in it.reason] == [1]


def test_so_does_a_drain_whose_jobs_cannot_then_be_moved(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    call = Client.call

    def until_the_move(client: Client, route: Any, *given: Any, **parts: Any) -> Any:
        if route is routes.MOVE_JOBS:
            raise Unavailable("unavailable", "no replica could serve this")
        return call(client, route, *given, **parts)

    monkeypatch.setattr(Client, "call", until_the_move)
    with Served(tmp_path / "site", replicas=1) as served:
        assert run(["drain", "0", "--move", f"--site={served.site.folder}"]) == os.EX_TEMPFAIL
