"""Jobs that are alike share their words. A sweep repeats nearly all of them, thousands of times."""

from functools import lru_cache

from msgspec.structs import replace

from hocket.scheduler.core.records import Job

WORDS_KEPT = 8192
LONGEST_WORD = 256


def thrifty(job: Job) -> Job:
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


def _shared(word: str) -> str:
    return _first_equal(word) if len(word) <= LONGEST_WORD else word


@lru_cache(WORDS_KEPT)
def _first_equal(word: str) -> str:
    """Unlike `sys.intern` in Python 3.12, this lets go of what it no longer sees."""
    return word
