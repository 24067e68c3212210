"""The failed prologs that count against a user. `servers.failed_hooks` has the theory."""

from msgspec import Struct

MOST_ROUNDS = 3


class FailedPrologs(Struct):
    drained: dict[str, int] = {}  # how many servers, by each job that has not started since
    rounds: int = 0  # attempts that were under way together count as one
    round_s: float = 0.0  # the uptime at which the latest round failed
    round_job: str = ""  # whose attempt failed first in that round
    round_attempt: int = 0

    @property
    def is_barred(self) -> bool:
        """If so none of the user's jobs starts, until an operator releases one."""
        return self.rounds >= MOST_ROUNDS

    def after_a_start(self, job: str) -> "FailedPrologs | None":
        """If this job's prologs had failed, the fault was those servers'."""
        if self.is_barred or self.drained.pop(job, None) is None:
            return self
        self.rounds = 1
        return self if self.drained else None
