"""Which collectors live, and which two of them keep each job.

The replicas say which answer their polls, so all collectors soon agree. Relays come before proxies,
which have a replica's callers to serve.
"""

import zlib
from collections.abc import Iterable

from hocket.model.relays import FIRST_RELAY, in_order_for
from hocket.scheduler.telemetry.parcels import Member
from hocket.scheduler.timeouts import UNLISTED_S

KEEPERS = 2
_BUCKETS = 7919  # a prime, so that any number of relays get even shares


class Roster:
    def __init__(self, relays: int, replicas: int) -> None:
        self._tiers = range(FIRST_RELAY, FIRST_RELAY + relays), range(replicas)
        self._listed_s: dict[Member, float] = {}  # the later life of a holder comes later
        self._live: dict[int, Member] = {}
        self._keepers: dict[int, tuple[Member, ...]] = {}  # by bucket

    def __bool__(self) -> bool:
        return bool(self._live)

    def note(self, listed: Iterable[Member], now_s: float) -> None:
        """If none is listed any more, the last ones stand."""
        self._listed_s |= dict.fromkeys(listed, now_s)
        self._listed_s = {it: at for it, at in self._listed_s.items() if at > now_s - UNLISTED_S}
        live = {member.holder: member for member in self._listed_s}
        if live and live != self._live:
            self._live, self._keepers = live, {}

    def keepers(self, job: str) -> tuple[Member, ...]:
        """The first merges the job's reports, and tells the replicas."""
        bucket = zlib.crc32(job.encode()) % _BUCKETS
        if (known := self._keepers.get(bucket)) is None:
            order = (holder for tier in self._tiers for holder in in_order_for(bucket, tier))
            known = self._keepers[bucket] = tuple(filter(None, map(self._live.get, order)))[
                :KEEPERS
            ]
        return known
