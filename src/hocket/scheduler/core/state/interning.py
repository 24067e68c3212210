"""Interning: equal values in different jobs are stored once, to save memory.

The thousands of jobs of a parameter sweep repeat nearly all their arguments and variables.
"""

from functools import lru_cache

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.job import Profile
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.job import Job

WORDS_KEPT = 8192
LONGEST_WORD = 256

_encode, _decode_profile = msgpack.Encoder().encode, msgpack.Decoder(Profile).decode


def interned(job: Job) -> Job:
    """An equal job that shares its strings and its profile with other jobs."""
    spec = job.stored_spec
    return replace(
        job,
        user=_first_word(job.user),
        stored_spec=spec if isinstance(spec, bytes) else _interned_spec(spec),
        recipe=_first_word(job.recipe),
        profile=job.profile and _same_profile(_encode(job.profile)),
    )


def _interned_spec(spec: JobSpec) -> JobSpec:
    return replace(
        spec,
        command=tuple([_first_word(it) if len(it) <= LONGEST_WORD else it for it in spec.command]),
        env={name: _shared(value) for name, value in spec.env.items()},
        login_env=spec.login_env and {n: _shared(value) for n, value in spec.login_env.items()},
        workdir=spec.workdir and _shared(spec.workdir),
        tenant=_first_word(spec.tenant),
        declared=spec.declared and _same_profile(_encode(spec.declared)),
        pool=spec.pool and _shared(spec.pool),
    )


def _shared(word: str) -> str:
    return _first_word(word) if len(word) <= LONGEST_WORD else word


@lru_cache(WORDS_KEPT)
def _first_word(word: str) -> str:
    """Unlike `sys.intern` in Python 3.12, this lets go of what it no longer sees."""
    return word


@lru_cache(WORDS_KEPT)
def _same_profile(encoded: bytes) -> Profile:
    """By its bytes, as a digest goes: 0.0 equals -0.0, but must not take its place."""
    return _decode_profile(encoded)
