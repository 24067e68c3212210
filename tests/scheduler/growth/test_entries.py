"""The work of one entry follows what it changes, and not the size of the site or of its queue."""

from typing import get_args

import pytest

from hocket.scheduler.core.jobs import agenda, readings
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state.commands import Command
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.growth.cases import CASES
from tests.scheduler.growth.site import busy_site
from tests.scheduler.growth.work import work_of

FEW_RACKS, MANY_RACKS = 10, 100
SLACK_LINES = 50

# These count the sound servers of each rack, which takes 2 ms on the largest site.
LINES_A_RACK = {"a sick server": 3, "a slow server": 12, "hash again": 3, "leave a bad link": 6}

KNOWN = {
    "a singleton": "it looks at each job of its user",
    "a name": "it looks at each job of its user",
    "add a server": "it names every server",
    "a new pool": "it judges every waiting job",
    "a pool's memory": "it judges every waiting job",
    "a restore": "it marks every server, and holds every waiting job",
    "keys at hand": "it looks at every held job",
    "trust machines": "it looks at every job that the restore holds",
}


def work(name: str, racks: int) -> int:
    site = busy_site(racks)
    entry = site.entry(CASES[name](site))
    return work_of(lambda: apply(site.state, entry))


@pytest.mark.parametrize(
    "name", [pytest.param(it, marks=[known_bug(KNOWN[it])] if it in KNOWN else []) for it in CASES]
)
def test_an_entry_takes_no_more_work_on_a_site_ten_times_as_large(name, monkeypatch):
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 20)  # so that even the small site has more
    monkeypatch.setattr(readings, "JOBS_AN_ENTRY", 20)
    work(name, FEW_RACKS)  # which fills the caches
    few, many = work(name, FEW_RACKS), work(name, MANY_RACKS)
    with the_bug():
        assert many <= few + SLACK_LINES + LINES_A_RACK.get(name, 0) * (MANY_RACKS - FEW_RACKS)


def test_every_kind_of_command_has_a_case():
    assert {type(case(busy_site(FEW_RACKS))) for case in CASES.values()} == set(get_args(Command))
