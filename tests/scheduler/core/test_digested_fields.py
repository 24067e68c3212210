"""No field of the state is left out of the digest."""

import math
from contextlib import suppress
from copy import copy

import pytest
from msgspec import Struct, ValidationError
from msgspec.structs import force_setattr, replace

from hocket.scheduler.core.state.digest import hash_record
from tests.scheduler.generated.site import GeneratedSite

RARE = {"Finding", "HistoryMarks", "FaultRate", "Row", "Peer", "room", "sick", "pod_of"}


def altered(value):
    """Copies that differ in one number, word or flag, each with the way to it."""
    if isinstance(value, bool):
        yield (), not value
    elif isinstance(value, int | float) and math.isfinite(value):
        yield (), value + 1
    elif isinstance(value, str | bytes):
        yield (), value + ("1" if isinstance(value, str) else b"\x01")
    elif isinstance(value, set | frozenset) and value:
        yield (), type(value)(sorted(value)[1:])
    else:
        yield from altered_within(value)


def altered_within(value):
    if isinstance(value, Struct):
        for name in value.__struct_fields__:
            for way, other in altered(getattr(value, name)):
                force_setattr(copied := copy(value), name, other)
                yield (type(value).__name__, name, *way), copied
    elif isinstance(value, dict):
        for key in list(value)[:1]:
            yield ("key",), {name: each for name, each in value.items() if name != key}
            yield from ((way, value | {key: other}) for way, other in altered(value[key]))
    elif isinstance(value, tuple | list):
        for at in range(min(len(value), 4)):
            for way, other in altered(value[at]):
                yield (at, *way), [*value[:at], other, *value[at + 1 :]]


def test_a_change_in_any_field_of_any_record_shows():
    """A record that can no longer be read back counts, since no snapshot is then made."""
    tried = set()
    sites = (GeneratedSite(seed) for seed in range(8, 200, 15))  # with pods, and random decisions
    states = (site.play(entries).state for site in sites for entries in range(20, 1500, 20))
    for step, state in enumerate(states):
        jobs = (replace(job, stored_spec=job.spec) for job in state.jobs.values())
        for record in state.ledger, *state.servers, *jobs:
            before = hash_record("name", record)
            for way, other in altered(record):
                if way not in tried:
                    tried.add(way)
                    with suppress(ValidationError):
                        assert hash_record("name", other) != before, way
        if step >= 20 and not (unseen := RARE.difference(*tried)):
            return
    pytest.fail(f"no record had {unseen}")
