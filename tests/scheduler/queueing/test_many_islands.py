"""Lost spines can leave more sets of racks that reach each other than a planner can list."""

from collections.abc import Hashable
from itertools import combinations
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.planner import island_search
from hocket.planner.island_search import IslandSearch, Want
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Site
from tests.scheduler.queueing.test_features_together import all_but, servers_of, submit, take_down

PAIRS = 9


def in_pairs(policy: Policy) -> Site:
    """A rack reaches all others but the one of its pair, so there are 512 islands."""
    cluster = Cluster.regular(2 * PAIRS, 1, spines=16, hash_known=False)
    site = Site(replace(cluster, max_delay_s=0.0), policy)
    for pair in range(PAIRS):
        halves = ((((pair + 1) & spine).bit_count() % 2, spine) for spine in range(16))
        take_down(site, *((2 * pair + half, spine) for half, spine in halves))
    return site


def an_island(random: Random) -> set[int]:
    return {2 * pair + random.randrange(2) for pair in range(PAIRS)}


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
@pytest.mark.parametrize("seed", range(3))
def test_a_job_starts_on_the_only_island_that_is_idle(policy: Policy, seed: int) -> None:
    site, idle = in_pairs(policy), an_island(Random(seed))
    for server in set(range(2 * PAIRS)) - idle:
        submit(site, "bob", 8, DAY_S, exclude=all_but(site, server))
    site.run(60)
    for more in range(1, 7):  # which no island could hold
        submit(site, "carol", 8 * (PAIRS + more), 60)
    job = submit(site, "alice", 8 * PAIRS, 60)
    site.run(300)
    assert job in site.started_s and set(servers_of(site, job)) == idle


@pytest.mark.parametrize("seed", range(3))
def test_a_new_leader_finds_the_island_on_which_a_latest_start_rests(seed: int) -> None:
    site, early = in_pairs("hocket"), an_island(Random(seed))
    running = {}
    for server in range(2 * PAIRS):
        limit_s = HOUR_S if server in early else None
        only = all_but(site, server)
        running[server] = submit(site, "bob", 8, DAY_S, time_limit_s=limit_s, exclude=only)
    site.run(60)
    job = submit(site, "alice", 8 * PAIRS, 60)
    site.run(120)
    first = site.first()
    assert first and first[0] == job and first[1]
    site.elect()
    site.do(*(commands.Cancel(running[server], "bob") for server in sorted(early)[1:]))
    for _ in range(PAIRS):
        submit(site, "carol", 8, DAY_S)
    site.run(first[1] - site.now_s)
    assert job in site.started_s


@pytest.mark.parametrize("seed", range(20))
def test_a_search_that_takes_many_rounds_finds_an_island_just_if_there_is_one(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(island_search, "STEPS_A_TURN", 3)
    random = np.random.default_rng(seed)
    reaches = random.random((9, 9)) < 0.8
    reaches = (reaches & reaches.T) | np.eye(9, dtype=np.bool_)
    by_rack = random.integers(0, 7, 9)
    sets = (list(racks) for size in range(1, 10) for racks in combinations(range(9), size))
    most = max(by_rack[racks].sum() for racks in sets if reaches[np.ix_(racks, racks)].all())
    search = IslandSearch(reaches, range(len(reaches)))
    hopeless: dict[Hashable, Want] = {n: Want(by_rack, most + n) for n in range(1, 6)}
    found = [
        each for _ in range(600) for each in search.find({**hopeless, "": Want(by_rack, most)})
    ]
    assert found
    for racks in found:
        assert by_rack[racks].sum() == most and reaches[np.ix_(racks, racks)].all()
