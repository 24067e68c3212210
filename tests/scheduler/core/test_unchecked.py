"""A stored spec is read without its bounds, and is the same as one that was read with them."""

from msgspec import msgpack

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import packed_specs
from tests.scheduler.generated.site import GeneratedSite


def test_it_is_equal_and_leaves_out_the_same_defaults():
    jobs = GeneratedSite(3).play(400).state.jobs.values()
    encoded = {msgpack.encode(job.spec) for job in jobs}
    assert len(encoded) > 10
    for packed in encoded:
        packed_specs._unpacked.clear()
        found, due = packed_specs.unpack(packed), msgpack.decode(packed, type=JobSpec)
        assert found == due and msgpack.encode(found) == msgpack.encode(due)
