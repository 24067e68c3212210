"""Dependencies: the jobs that must end before another may be queued, and how they must end."""

from functools import lru_cache
from typing import Literal, NamedTuple, cast, get_args

from hocket.model import patterns
from hocket.model.parts import split_label

MOST_DEPENDENCIES = 256
MOST_DEPENDENCY_LETTERS = 8192
SINGLETON = "singleton"  # the scheduler finds the jobs that it stands for

After = Literal["afterok", "afternotok", "afterany"]

_JOB = patterns.lazy(r"[0-9]{1,18}(?:_[0-9]{1,9}|\+[0-9]{1,3})?")
_VERBS: dict[After, str] = {"afterok": "succeed", "afternotok": "fail", "afterany": "end"}


class Dependency(NamedTuple):
    after: After
    job: str  # or an array, or one of its elements

    def is_met(self, succeeded: bool) -> bool:
        """By a job that has ended. As in Slurm, one that was cancelled counts as failed."""
        return self.after == "afterany" or succeeded == (self.after == "afterok")

    @property
    def in_words(self) -> str:
        return f"job {self.job} to {_VERBS[self.after]}"


@lru_cache(256)
def parse_dependencies(text: str) -> tuple[Dependency, ...]:
    """Reads Slurm's syntax, such as afterok:12:13,afterany:14. Raises `ValueError`."""
    found = (Dependency(after, split_label(job)[0]) for after, job in as_written(text))
    return tuple(dict.fromkeys(found))


def as_written(text: str) -> tuple[Dependency, ...]:
    """Likewise, but a part such as 12+1 keeps that name."""
    if "?" in text:
        raise ValueError("dependencies cannot be alternatives (?); a comma requires them all")
    found: dict[Dependency, None] = {}
    for term in filter(SINGLETON.__ne__, text.split(",")):
        after, *jobs = term.split(":")
        if after not in get_args(After):
            raise ValueError(
                f"{after[:40]!r} is not a kind of dependency that Hocket has; "
                "use afterok:JOB, afternotok:JOB, afterany:JOB or singleton"
            )
        if not jobs or not all(map(_JOB.fullmatch, jobs)):
            raise ValueError(f"{after} must be followed by jobs' numbers, as in {after}:12:13_4")
        found.update(dict.fromkeys(Dependency(cast(After, after), job) for job in jobs))
    if len(found) > MOST_DEPENDENCIES:
        raise ValueError(f"a job may depend on {MOST_DEPENDENCIES} others; an array counts as one")
    return tuple(found)


def shortened(text: str) -> str:
    """The same without its repeats, which is always within `MOST_DEPENDENCY_LETTERS`."""
    terms = {SINGLETON: SINGLETON} if SINGLETON in text.split(",") else {}
    for after, job in as_written(text):
        terms[after] = f"{terms.get(after, after)}:{job}"
    return ",".join(terms.values())
