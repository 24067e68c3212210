"""The ways a call can end other than with its answer."""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from hocket.model.api import ProblemCode
from hocket.model.errors import HocketError


class Refused(HocketError):
    """This call changed nothing, and never will.

    That says nothing of an earlier call, even with the same key, that ended in `OutcomeUnknown`.
    """

    def __init__(self, code: ProblemCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class Unavailable(Refused):
    """No replica could serve the call in the time allowed. It is worth making again later."""

    exit_code = os.EX_UNAVAILABLE


class OutcomeUnknown(HocketError):
    """The change may have been made, or may yet be.

    To settle a submission, submit the same job under the same `key`: it makes one job at most.
    """

    exit_code = os.EX_TEMPFAIL

    def __init__(self, message: str, key: str | None = None) -> None:
        super().__init__(message)
        self.key = key


class SubmissionInterrupted(KeyboardInterrupt):
    """The job may have been made, under this key."""

    def __init__(self, key: str) -> None:
        super().__init__()
        self.key = key


class StepLost(HocketError):
    """The rest of a step's output, and how it ended, cannot be had. It does not outlive its job."""

    exit_code = 255  # as ssh(1)


class StillRunning(HocketError):
    """The job had not finished when the wait for it ran out."""

    exit_code = 124  # as timeout(1)


@contextmanager
def naming_the_key() -> Iterator[None]:
    """For a submission by a command that takes no key, and so cannot send it again."""
    try:
        yield
    except (OutcomeUnknown, SubmissionInterrupted) as error:
        advice = f"if it makes a job, `hocket jobs --all --key {error.key}` shows that"
        raise OutcomeUnknown(f"{str(error) or 'interrupted'}; {advice}", error.key) from None


@contextmanager
def submitted(job: str) -> Iterator[None]:
    """Once a job is acknowledged, no failure may pass for a refusal, or it is submitted again."""
    try:
        yield
    except Refused as refusal:
        if refusal.code == "conflict":  # it says what became of the job
            raise
        why = "the scheduler is out of reach" if isinstance(refusal, Unavailable) else refusal
        raise OutcomeUnknown(
            f"job {job} was submitted, but its end is not known, because {why}; "
            f"try `hocket wait {job}`"
        ) from None
    except OSError as error:
        raise OutcomeUnknown(f"job {job} was submitted, but cannot be shown ({error})") from None
