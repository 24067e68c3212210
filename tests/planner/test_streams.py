"""No job starves behind an endless stream of small ones."""

import itertools
from random import Random

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import Fact
from tests.planner.driver import Driver
from tests.planner.views import (
    gone,
    queued,
)

HOUR_S = 3600.0
QUEUED = 10


def test_small_jobs_do_not_keep_one_waiting_for_a_long_job_to_end() -> None:
    driver = Driver(Cluster.regular(1, 8))
    driver.adopt("long", range(4), None)
    random, names = Random(0), map(str, itertools.count())
    ends_s: dict[str, float] = {}
    while "wanted" not in driver.placements:
        now_s = driver.now_s
        assert now_s < 7 * HOUR_S
        facts: list[Fact] = [
            gone(name, now_s)
            for name in filter(str.isdigit, driver.placements)
            if ends_s.setdefault(name, now_s + random.uniform(600, HOUR_S)) <= now_s
        ]
        for _ in range(QUEUED - len(driver.planner.queue)):
            facts.append(queued(Request(next(names), 1, now_s)))
        if now_s == 2 * HOUR_S:
            facts.append(queued(Request("wanted", 8, now_s, priority=10)))
        driver.tell(*facts, after_s=120)
