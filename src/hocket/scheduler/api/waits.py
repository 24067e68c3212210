"""Plain words for the waits that the planner knows nothing of: holds, dependencies and arrays."""

from collections.abc import Iterator

from hocket.model import words
from hocket.model.api import FINISHED, JobDetail
from hocket.model.arrays import parse_array, split_id


def of_job(job: JobDetail) -> Iterator[str]:
    if job.cancelled:
        yield f"Job {job.job} is cancelled, and ends once no server can be running it any more."
        return
    yield f"Job {job.job} {'is held' if job.state == 'held' else 'waits'}: {job.reason}."
    yield from _what_ends_it(job)
    if not job.holds and (array := split_id(job.job)[0]) != job.job:
        yield f"`hocket why {array}` tells of its array."


def of_array(job: JobDetail) -> Iterator[str]:
    counts, limit = job.array or {}, parse_array(job.spec.array or "").limit
    size = words.count(sum(counts.values()), "element")
    parts = words.listing([f"{count:,} {state}" for state, count in counts.items()], most=8)
    yield f"Job {job.job} is an array of {size}: {parts}."
    if job.state in FINISHED:
        yield f"It {job.outcome}."
    elif job.reason:
        held = "Some are held" if job.holds == ("restore",) else "No further element starts"
        yield f"{held}, because {job.reason}."
        yield from _what_ends_it(job)
    elif "held" in counts:
        yield "Those that are held were put on hold one by one, or by a restore."
    if limit and "queued" in counts:
        yield f"At most {limit:,} of them run at once. The next joins the queue when one ends."
    yield f"`hocket jobs {job.job}` lists the elements, and `hocket why` takes any of them."


def _what_ends_it(job: JobDetail) -> Iterator[str]:
    release = f"`hocket release {job.job}`"
    if job.cannot_be_released:
        yield f"It cannot be released a second time: `hocket cancel {job.job}`, and submit it anew."
    elif "tenant" in job.holds:
        yield "It is queued once an operator allows that again. Or submit it under another tenant."
    elif {"restore", "revocation", "prolog"} & {*job.holds}:
        yield f"An operator decides, with {release} or `hocket cancel {job.job}`."
    elif "key" in job.holds:
        yield (
            "It is queued once the replicas have that key. An operator copies the former site's "
            "credentials/tokens.key to each, as credentials/former.key, and restarts it."
        )
    elif job.holds:
        who = "Only an operator can end the hold" if "operator" in job.holds else "The hold ends"
        if (array := split_id(job.job)[0]) != job.job:
            release += f", or with `hocket release {array}` if its whole array is held"
        yield f"{who} with {release}. The job then joins the back of the queue."
    if job.awaits:
        yield (
            "It joins the back of the queue when its dependencies are met. If one of them can "
            "never be met, it is cancelled."
        )
