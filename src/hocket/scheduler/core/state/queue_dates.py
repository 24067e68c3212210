"""When a job entered the queue, as a date. Its place there is an uptime, which a stop keeps."""

from hocket.scheduler.core.state.job import Job


def requeued_s(job: Job) -> float | None:
    """When its latest attempt ended, if the job then waited to run again."""
    attempt, ended_s = job.totals.requeued or (None, 0.0)
    has_waited = attempt == job.latest.number and job.finished_s != ended_s
    return ended_s if has_waited and not job.is_placed else None


def entered_s(job: Job, origin_s: float) -> float:
    """Of a job that waits, or ended as it did. `origin_s` was then the date less the uptime."""
    return max(origin_s + job.queued_uptime_s, job.totals.requeued[1] if job.totals.requeued else 0)


def before_its_attempt_s(job: Job) -> float:
    """The same for the wait that its latest placement ended."""
    latest, (adopted, known_s) = job.latest, job.totals.adopted or (None, 0.0)
    if adopted == latest.number:
        return known_s
    queued_s = latest.placed_s - latest.placed_uptime_s + job.queued_uptime_s
    attempt, ended_s = job.totals.requeued or (0, 0.0)
    return min(latest.placed_s, max(queued_s, ended_s if attempt < latest.number else 0.0))
