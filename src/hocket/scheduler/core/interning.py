"""Interning: equal values in different jobs are stored once, to save memory.

The thousands of jobs of a parameter sweep repeat nearly all their arguments and variables.
"""

from collections.abc import Hashable
from functools import lru_cache
from typing import Any

from msgspec.structs import astuple, replace

from hocket.model.job import Profile, Request
from hocket.scheduler.core.records import Job

WORDS_KEPT = 8192
LONGEST_WORD = 256

_OFTEN_ALIKE = set(Request.__struct_fields__) - {"name", "number", "submit_s", "declared"}


def interned(job: Job) -> Job:
    """An equal job that shares its strings with other jobs."""
    spec = replace(
        job.spec,
        command=tuple(map(_shared, job.spec.command)),
        env={name: _shared(value) for name, value in job.spec.env.items()},
        workdir=job.spec.workdir and _shared(job.spec.workdir),
        tenant=_shared(job.spec.tenant),
        pool=job.spec.pool and _shared(job.spec.pool),
    )
    profile = spec.declared if job.profile == spec.declared else job.profile
    return replace(
        job, user=_shared(job.user), spec=spec, recipe=_shared(job.recipe), profile=profile
    )


def interned_request(request: Request) -> Request:
    """An equal request that shares its values with others. A planner keeps one for every job."""
    alike = {name: _first_equal(getattr(request, name)) for name in _OFTEN_ALIKE}
    declared = request.declared and _interned_profile(request.declared)
    return replace(request, declared=declared, **alike)


def _interned_profile(profile: Profile) -> Profile:
    return Profile(*map(_first_equal, astuple(profile)))


def _shared(word: str) -> str:
    return _first_equal(word) if len(word) <= LONGEST_WORD else word


@lru_cache(WORDS_KEPT, typed=True)
def _first_equal(value: Hashable) -> Any:
    """The first value seen that equals this one.

    Unlike `sys.intern` in Python 3.12, this lets go of what it no longer sees.
    """
    return value
