from contextlib import closing
from functools import partial

import pytest

from tests.agent.rig import AgentProcess, Scheduler, has_cgroups, make_site
from tests.agent.shim.ends import Script


@pytest.fixture(scope="module")
def servers(tmp_path_factory, request):
    """Gives the scheduler and the agent of a server with cgroups or without, made on first use."""
    made = {}

    def server(cgroups):
        if cgroups not in made:
            folder = tmp_path_factory.mktemp("server")
            scheduler = Scheduler(site := make_site(folder / "site"))
            request.addfinalizer(scheduler.close)
            request.addfinalizer((agent := AgentProcess(site, folder / "data")).close)
            agent.cgroups = cgroups
            agent.start(scheduler)
            made[cgroups] = scheduler, agent
        return made[cgroups]

    server.made = made
    return server


@pytest.fixture
def cgroups():
    """Whether processes are frozen by a cgroup. A test may have a parameter of this name."""
    return has_cgroups()


@pytest.fixture
def parks():
    """Whether its trainer uses the library. Likewise."""
    return False


@pytest.fixture
def start(servers, cgroups, parks, tmp_path):
    if cgroups and not has_cgroups():
        pytest.skip("cgroups need root")
    scheduler, agent = servers(cgroups)
    yield partial(Script, scheduler, tmp_path, env={"PARKS": "1" * parks})
    if not all(task.exit for task in scheduler.status.tasks):  # the test has failed
        with closing(scheduler), closing(agent):
            del servers.made[cgroups]
