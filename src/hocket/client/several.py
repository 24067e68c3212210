"""One change to each of several jobs, as a command that names them makes it."""

from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from hocket.client.errors import OutcomeUnknown, Refused, Unavailable
from hocket.model import words
from hocket.model.errors import HocketError

MOST_NAMED = 20

Answer = TypeVar("Answer")


def for_each(jobs: Sequence[str], change: Callable[[str], Answer]) -> Iterator[Answer]:
    """A refusal spares no other job, but an outage ends the tries.

    The error comes last, and is a refusal only if no job may have changed.
    """
    done: list[str] = []
    errors: list[tuple[str, HocketError]] = []
    for job in jobs:
        try:
            answer = change(job)
        except (Refused, OutcomeUnknown) as error:
            errors.append((job, error))
            if isinstance(error, Unavailable | OutcomeUnknown):
                break
        else:
            done.append(job)
            yield answer
    if not errors:
        return
    last = errors[-1][1]
    if len(jobs) == 1:
        raise last
    parts = [f"job {job}: {error}" for job, error in errors[:MOST_NAMED]]
    others = {
        "not done either": [job for job, _ in errors[MOST_NAMED:]],
        "not tried:": jobs[len(done) + len(errors) :],
        "done for": done,
    }
    parts += [f"{what} {words.listing(some, MOST_NAMED)}" for what, some in others.items() if some]
    if done or not isinstance(last, Refused):
        raise OutcomeUnknown("; ".join(parts))
    raise type(last)(last.code, "; ".join(parts))
