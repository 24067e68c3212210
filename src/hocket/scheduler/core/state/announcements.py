"""How far the site's command has been told of finished jobs, by their serials in the history."""

from msgspec import Struct

Run = tuple[int, int]  # of serials: the first and the last


class Announcements(Struct, frozen=True):
    round: int = 0  # rises by one with each change, so that a late one undoes nothing
    on: bool = False
    last: int = 0  # every job up to this one has been tried
    failed: tuple[int | Run, ...] = ()  # those that must be tried again
    trouble: str = ""  # why the latest of them failed
    lost: int = 0  # records that had been given up, or had expired, before their turn
    finished_s: float = 0.0  # the uptime when the last job that was tried had finished

    @property
    def failed_runs(self) -> list[Run]:
        return sorted((one, one) if isinstance(one, int) else one for one in self.failed)

    @property
    def failures(self) -> int:
        return sum(last - first + 1 for first, last in self.failed_runs)
