from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from hocket.site.config import Site
from tests.agent.rig import AgentProcess, Scheduler, make_site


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


@pytest.fixture
def agent(unstarted: AgentProcess, scheduler: Scheduler) -> AgentProcess:
    unstarted.start(scheduler)
    return unstarted
