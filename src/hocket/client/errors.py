"""The ways a call can end other than with its answer."""

import os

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


class StepLost(HocketError):
    """The rest of a step's output, and how it ended, cannot be had. It does not outlive its job."""

    exit_code = 255  # as ssh(1)


class StillRunning(HocketError):
    """The job had not finished when the wait for it ran out."""

    exit_code = 124  # as timeout(1)
