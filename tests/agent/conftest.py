from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from hocket.site.config import Site
from tests.agent.fake_nvidia import FakeNvidia
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups, make_site


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return make_site(tmp_path / "site")


@pytest.fixture
def scheduler(site: Site) -> Iterator[Scheduler]:
    with closing(Scheduler(site)) as scheduler:
        yield scheduler


@pytest.fixture
def unstarted(site: Site, tmp_path: Path) -> Iterator[AgentProcess]:
    with closing(AgentProcess(site, tmp_path / "data")) as agent:
        yield agent


@pytest.fixture(params=["cgroups", "tags"])
def either_way(request: pytest.FixtureRequest, unstarted: AgentProcess) -> None:
    """Of knowing a job's processes. Name it before `agent`."""
    unstarted.cgroups = request.param == "cgroups"
    if unstarted.cgroups and not has_cgroups():
        pytest.skip("cgroups need root")


@pytest.fixture
def agent(unstarted: AgentProcess, scheduler: Scheduler) -> AgentProcess:
    unstarted.start(scheduler)
    return unstarted


@pytest.fixture
def nvidia(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> FakeNvidia:
    fake = FakeNvidia(tmp_path)
    monkeypatch.setenv("PATH", str(fake.bin), prepend=":")
    for name, folder in ("DEV", fake.dev), ("DRIVER", fake.driver), ("PCI_DEVICES", fake.pci):
        monkeypatch.setattr(f"hocket.agent.executor.devices.{name}", folder)
    monkeypatch.setattr("hocket.agent.checks.nvidia.PROC", tmp_path / "proc")
    return fake
