"""Jobs that are alike share their words. A sweep repeats nearly all of them, thousands of times."""

from collections.abc import Hashable
from functools import lru_cache
from typing import Any

from msgspec.structs import astuple, replace

from hocket.model.job import Profile, Request
from hocket.scheduler.core.records import Job

WORDS_KEPT = 8192
LONGEST_WORD = 256


def interned(job: Job) -> Job:
    """An equal job."""
    spec = replace(
        job.spec,
        command=tuple(map(_shared, job.spec.command)),
        env={name: _shared(value) for name, value in job.spec.env.items()},
        workdir=job.spec.workdir and _shared(job.spec.workdir),
        tenant=_shared(job.spec.tenant),
    )
    profile = spec.declared if job.profile == spec.declared else job.profile
    return replace(
        job, user=_shared(job.user), spec=spec, recipe=_shared(job.recipe), profile=profile
    )


def interned_request(request: Request) -> Request:
    """An equal request. A planner keeps one for every job."""
    return replace(
        request,
        user=_first_equal(request.user),
        tenant=_first_equal(request.tenant),
        declared=request.declared and _interned_profile(request.declared),
        time_limit_s=_first_equal(request.time_limit_s),
        mesh=_first_equal(request.mesh),
        ran_s=_first_equal(request.ran_s),
        grace_s=_first_equal(request.grace_s),
        save_limit_s=_first_equal(request.save_limit_s),
    )


def _interned_profile(profile: Profile) -> Profile:
    return Profile(*map(_first_equal, astuple(profile)))


def _shared(word: str) -> str:
    return _first_equal(word) if len(word) <= LONGEST_WORD else word


@lru_cache(WORDS_KEPT, typed=True)
def _first_equal(value: Hashable) -> Any:
    """Unlike `sys.intern` in Python 3.12, this lets go of what it no longer sees."""
    return value
