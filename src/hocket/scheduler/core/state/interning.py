"""Interning: equal values in different jobs are stored once, to save memory.

The thousands of jobs of a parameter sweep repeat nearly all their arguments and variables.
"""

from copy import copy
from functools import lru_cache

from msgspec import msgpack
from msgspec.structs import force_setattr, replace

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
    """`replace` would check the spec again, which takes as long as all the rest."""
    own = copy(spec)
    words = [_first_word(it) if len(it) <= LONGEST_WORD else it for it in spec.command]
    force_setattr(own, "command", tuple(words))
    force_setattr(own, "tenant", _first_word(spec.tenant))
    force_setattr(own, "env", {name: _shared(it) for name, it in spec.env.items()})
    if spec.login_env:
        force_setattr(own, "login_env", {name: _shared(it) for name, it in spec.login_env.items()})
    if spec.workdir:
        force_setattr(own, "workdir", _shared(spec.workdir))
    if spec.declared:
        force_setattr(own, "declared", _same_profile(_encode(spec.declared)))
    if spec.pool:
        force_setattr(own, "pool", _shared(spec.pool))
    return own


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
