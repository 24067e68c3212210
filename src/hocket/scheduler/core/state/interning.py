"""Interning: equal values in different jobs are stored once, to save memory.

The thousands of jobs of a parameter sweep repeat nearly all their arguments and variables.
"""

from collections.abc import Hashable
from functools import lru_cache
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.job import Profile, Request
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.job import Job

WORDS_KEPT = 8192
LONGEST_WORD = 256

_OFTEN_ALIKE = set(Request.__struct_fields__) - {"name", "number", "submit_s"}


def interned(job: Job) -> Job:
    """An equal job that shares its strings and its profile with other jobs."""
    spec = job.stored_spec
    return replace(
        job,
        user=_shared(job.user),
        stored_spec=spec if isinstance(spec, bytes) else _interned_spec(spec),
        recipe=_shared(job.recipe),
        profile=job.profile and _same_profile(msgpack.encode(job.profile)),
    )


def _interned_spec(spec: JobSpec) -> JobSpec:
    return replace(
        spec,
        command=tuple(map(_shared, spec.command)),
        env={name: _shared(value) for name, value in spec.env.items()},
        login_env=spec.login_env and {n: _shared(value) for n, value in spec.login_env.items()},
        workdir=spec.workdir and _shared(spec.workdir),
        tenant=_shared(spec.tenant),
        declared=spec.declared and _same_profile(msgpack.encode(spec.declared)),
        pool=spec.pool and _shared(spec.pool),
    )


def interned_request(request: Request) -> Request:
    """An equal request that shares its values with others. A planner keeps one for every job."""
    alike = {name: _first_equal(getattr(request, name)) for name in _OFTEN_ALIKE}
    return replace(request, **alike)


def _shared(word: str) -> str:
    return _first_word(word) if len(word) <= LONGEST_WORD else word


@lru_cache(WORDS_KEPT)
def _first_word(word: str) -> str:
    """As `_first_equal`, whose keys are tuples that the garbage collector has to walk."""
    return word


@lru_cache(WORDS_KEPT)
def _same_profile(encoded: bytes) -> Profile:
    """By its bytes, as a digest goes: 0.0 equals -0.0, but must not take its place."""
    return msgpack.decode(encoded, type=Profile)


@lru_cache(WORDS_KEPT, typed=True)
def _first_equal(value: Hashable) -> Any:
    """The first value seen that equals this one.

    Unlike `sys.intern` in Python 3.12, this lets go of what it no longer sees.
    """
    return value
