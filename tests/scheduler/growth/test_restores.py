"""After a restore, a question about one job takes no look at every server."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.scheduler.core.state.commands import Restored
from tests.scheduler.core.driver import Driver
from tests.scheduler.growth.work import work_of


def under_a_forgotten_job(racks):
    site = Driver(Cluster.regular(racks, 8))
    site.do(Restored(int(site.now_s)))
    for number, server in enumerate(site.state.servers[:]):
        site.state.put_server(number, replace(server, orphans=("9_1",), spared=("9_1",)))
    return site.state


@pytest.mark.parametrize("question", ["is_spared", "why_it_may_run", "orphaned_on"])
def test_a_wide_job_that_the_backup_lacks_costs_others_nothing(question):
    few, many = (getattr(under_a_forgotten_job(racks), question) for racks in (2, 20))
    assert work_of(lambda: many("7")) == work_of(lambda: few("7"))


def test_the_answers_follow_the_servers():
    state = under_a_forgotten_job(1)
    assert state.is_spared("9_1") and not state.is_spared("9")
    assert state.orphaned_on("9") == state.orphaned_on("9_1") == set(range(8))
    for number, server in enumerate(state.servers[:]):
        assert state.unheard_server().startswith(f"server{number},")
        state.put_server(number, replace(server, orphans=(), spared=(), gap=None))
    assert not (state.is_spared("9_1") or state.orphaned_on("9") or state.unheard_server())
