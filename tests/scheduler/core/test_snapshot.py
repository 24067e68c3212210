from hocket.model.cluster import Cluster
from hocket.model.job import RecipeStats
from hocket.model.planning import RecipeLearned
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, recipes, snapshot
from hocket.scheduler.core.state.state import State
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import contents, loaded, validate


def test_a_snapshot_is_of_the_moment_it_was_begun(site: Driver) -> None:
    running = site.run(JobSpec(("train",), 16), 0, 3)
    jobs = [site.submit(JobSpec(("train", "x" * 5000))) for _ in range(150)]
    site.do(*(commands.Cancel(job, "alice") for job in jobs[::-7]))
    site.do(commands.SetQuota("vision", 8), commands.SetLink(1, 0.0), commands.Drain(1, "fan"))
    site.do(commands.Once("operator", b"call", commands.SetQuota("speech", 8)))
    then, stream = contents(site.state), snapshot.encode(site.state)
    site.do(commands.Cancel(running, "alice"), commands.SetQuota("vision", 16))
    chunks = list(stream)
    assert len(chunks) > 1 and max(map(len, chunks)) <= snapshot.CHUNK_BYTES
    copy = loaded(chunks)
    validate(copy)
    assert contents(copy) == then != contents(site.state)


def test_many_servers_and_recipes_come_back_in_order_and_as_they_were() -> None:
    state, found = State(), commands.Proposal(1, commands.Bootstrap(Cluster.regular(10, 25)))
    apply(state, commands.Entry(1, 1, 0, 0.0, (found,)))
    apply(
        state,
        commands.Entry(1, 2, 0, 0.0, (commands.Proposal(1, commands.Drain(230, "fan")),)),
    )
    for n in range(250):
        recipes.remember(state, RecipeLearned(f"user{n % 3}", str(-n), RecipeStats(save_s=n)))
    servers, learned, stream = (
        list(state.servers),
        recipes.remembered(state),
        snapshot.encode(state),
    )
    apply(
        state,
        commands.Entry(1, 3, 0, 0.0, (commands.Proposal(1, commands.Drain(240, "late")),)),
    )
    recipes.remember(state, RecipeLearned("user2", "late", RecipeStats()))
    copy = loaded(stream)
    assert (copy.servers, recipes.remembered(copy)) == (servers, learned)
