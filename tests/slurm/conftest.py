import os
import sysconfig
from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.cli.main import run
from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.api import JobQuery
from tests.slurm.real_slurm import NEWEST, OLDEST, RealSlurm
from tests.waiting import eventually


@pytest.fixture(params=[OLDEST, NEWEST], ids=lambda it: it.name)
def slurm(request: pytest.FixtureRequest) -> RealSlurm:
    if not all(each.exists() for each in request.param.packages):
        pytest.skip("no Slurm: run `make test-tools`")
    return request.param


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("slurm") / "site"
    with Lab(lab_cluster(2, 1), folder, loopback=True, users=["alice"]) as lab:
        yield lab


@pytest.fixture
def client(lab: Lab, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Client]:
    """Alice, in an empty folder with this Python's environment active, at two idle servers."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", str(lab.folder))
    monkeypatch.setenv("HOCKET_USER", "alice")
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)
    with Client.for_site() as client:
        yield client
        for job in client.jobs(JobQuery("active")).jobs:
            client.cancel(job.job)
        eventually(lambda: not client.jobs(JobQuery("active")).jobs)


@pytest.fixture
def commands(client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Slurm's commands are on the PATH."""
    assert run(["slurm-commands", str(tmp_path / "bin")]) == 0
    monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=os.pathsep)


@pytest.fixture
def as_trainings(monkeypatch: pytest.MonkeyPatch) -> None:
    """Scripts that name no GPU get one on each node, by the changelog's step."""
    monkeypatch.setenv("SBATCH_GPUS_PER_NODE", "1")
