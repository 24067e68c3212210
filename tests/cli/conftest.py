from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.lab.lab import Lab, lab_cluster
from tests.cli.shell import Shell
from tests.waiting import eventually


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("cli") / "site"
    with Lab(lab_cluster(2, 1), folder, loopback=True, users=["alice", "bob"]) as lab:
        yield lab


@pytest.fixture
def offline(
    tmp_path: Path, capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> Shell:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", str(tmp_path / "site"))
    return Shell(capsys, monkeypatch)


@pytest.fixture
def hocket(lab: Lab, offline: Shell, monkeypatch: pytest.MonkeyPatch) -> Iterator[Shell]:
    """A shell on a cluster of two servers, which is empty before and after each test."""
    monkeypatch.setenv("HOCKET_SITE", str(lab.folder))
    shell = offline
    yield shell
    shell.become("admin")
    for job in shell.json("jobs"):
        shell.run(f"cancel {job['job']}")
    eventually(lambda: not shell.json("jobs"))
