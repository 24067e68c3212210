"""No stream of commands makes an entry raise, a digest differ or a planner hang."""

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import HANDLERS, apply
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.test_digest import digest
from tests.scheduler.generated import specs
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.invariants import loaded, validate
from tests.waiting import without_spinning


def test_every_command_and_every_field_of_a_job_has_a_maker():
    assert GeneratedSite(0).makers.table.keys() == HANDLERS.keys()
    assert {*specs.COMMON, *specs.RARE} == set(JobSpec.__struct_fields__)


@pytest.mark.parametrize("seed", range(24))
def test_a_replica_that_loads_snapshots_keeps_up_with_one_that_never_does(seed):
    twin = State()

    def follow(site):
        nonlocal twin
        validate(site.state)
        apply(twin, decode_entry(site.entries[-1]))
        if stored := site.snapshots.get(len(site.entries)):
            assert digest(twin) == digest(site.state)
            twin = loaded([stored])

    with without_spinning(200):
        GeneratedSite(seed, follow).play()
