"""One change to each of several jobs or servers, as a command that names them makes it."""

import itertools
import os
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from hocket.client.client import Client
from hocket.client.errors import OutcomeUnknown, Refused, Unavailable
from hocket.model import routes, words
from hocket.model.api import JobSummary, StateFilter
from hocket.model.arrays import id_order
from hocket.model.errors import HocketError
from hocket.model.job_control import MOST_CANCELLATIONS, Cancellations, Candidate, CandidateQuery
from hocket.model.parts import split_label

MOST_NAMED = 20

Answer = TypeVar("Answer")


def cancel_each(
    client: Client,
    jobs: Sequence[str],
    state: StateFilter | None = None,
    missing_ok: bool = False,
    brief: bool = False,
) -> Iterator[JobSummary | str]:
    """As `for_each`, but many go in one request, where the parts of a set end in one entry. One
    that is refused there is then sent alone. With `brief`, one that has ended may be just named.

    The caller's own job, array or set goes last, since that ends the caller.
    """
    own = os.environ.get("HOCKET_JOB", "")
    last = [os.environ.get("HOCKET_SET") or own.partition("_")[0], own]
    jobs = sorted(jobs, key=lambda job: [split_label(job)[0] == it for it in last])
    sent: dict[str, JobSummary | str | None] = {}
    places, tried = itertools.count(), set[str]()

    def cancel(job: str) -> JobSummary | str | None:
        place = next(places)
        if job not in tried and len(jobs) > 1:
            some = Cancellations(state, _next_request(jobs, place, tried), brief)
            tried.update(some.jobs)
            try:
                answer = client.call(routes.CANCEL_SEVERAL, some)
                tried.difference_update(answer.unreached)
                sent.update(answer.jobs | {name: name for name in answer.ended})
            except Refused as refusal:
                if isinstance(refusal, Unavailable):
                    raise
            except OutcomeUnknown as error:
                sent.update(dict.fromkeys(some.jobs))
                raise OutcomeUnknown(f"{error}, nor for those up to {some.jobs[-1]}") from None
        try:
            return sent.pop(job, None) or client.cancel(job, state)
        except Refused as refusal:
            if missing_ok and refusal.code == "not_found":
                return None
            raise

    answers: Iterator[JobSummary | str | None] = for_each(jobs, cancel, sent_ahead=sent)
    return filter(None, answers)


def _next_request(jobs: Sequence[str], place: int, tried: Container[str]) -> tuple[str, ...]:
    """It does not end among the parts of a set."""
    untried = (jobs[each] for each in range(place, len(jobs)) if jobs[each] not in tried)
    some = list(itertools.islice(untried, MOST_CANCELLATIONS))
    cut_set = next(untried, "").partition("+")[0]
    return tuple(job for job in some if job == some[0] or not job.startswith(f"{cut_set}+"))


def candidates(client: Client, query: CandidateQuery) -> list[Candidate]:
    """The newest first."""
    found = (page := client.call(routes.CANDIDATES, query)).jobs
    while page.before is not None:
        found += (page := client.call(routes.CANDIDATES, replace(query, before=page.before))).jobs
    return sorted(found, key=lambda it: id_order(it.job), reverse=True)


def by_sets(client: Client, chosen: Sequence[JobSummary], is_by_name: bool) -> dict[str, str]:
    """By job, what to cancel for those that a filter has chosen: a part, or else its whole set.

    A name chooses a set only if all its parts have it, even those that have finished.
    """
    names, sets = {job.job: job.label for job in chosen}, dict[str, list[JobSummary]]()
    for job in chosen:
        if job.part:
            sets.setdefault(job.part.first(job.job), []).append(job)
    for first, own in sets.items():
        has_all = own[0].part and len(own) == own[0].part.count
        every = own if has_all else client.status(own[0].job).parts
        others = [it for it in every if it.job not in names]
        is_spared = any(not (it.finished_s or it.cancelled) for it in others)
        if not (is_spared or (is_by_name and any(it.name != own[0].name for it in others))):
            names |= dict.fromkeys((job.job for job in own), first)
    return names


def for_each(
    names: Sequence[str],
    change: Callable[[str], Answer],
    kind: str = "job",
    goes_on: bool = True,
    sent_ahead: Mapping[str, Answer | None] = {},
    is_outage: Callable[[], bool] = lambda: True,
) -> Iterator[Answer]:
    """An outage ends the tries, and so does a refusal unless it `goes_on`.

    The error comes last, and is a refusal only if none may have changed. If `change` asks for
    later names too, it keeps their answers in `sent_ahead`, with None where none came. If one job's
    server can keep an answer back too, `is_outage` says whether it was the scheduler.
    """
    done: list[str] = []
    errors: list[tuple[str, HocketError]] = []
    for name in names:
        try:
            answer = change(name)
        except (Refused, OutcomeUnknown) as error:
            errors.append((name, error))
            if not goes_on or (isinstance(error, Unavailable | OutcomeUnknown) and is_outage()):
                break
        else:
            done.append(name)
            yield answer
    if not errors:
        return
    last = errors[-1][1]
    if len(names) == 1:
        raise last
    rest = names[len(done) + len(errors) :]
    for name in rest:
        if (early := sent_ahead.get(name)) is not None:
            done.append(name)
            yield early
    parts = [f"{kind} {name}: {error}" for name, error in errors[:MOST_NAMED]]
    others = {
        "not done either": [name for name, _ in errors[MOST_NAMED:]],
        "not tried:": [name for name in rest if name not in sent_ahead],
        "done for": done,
    }
    parts += [f"{what} {words.listing(some, MOST_NAMED)}" for what, some in others.items() if some]
    if done or not isinstance(last, Refused) or any(type(it) is OutcomeUnknown for _, it in errors):
        raise OutcomeUnknown("; ".join(parts))
    raise type(last)(last.code, "; ".join(parts))
