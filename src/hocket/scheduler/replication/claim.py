"""Which machine runs each replica, so that the old machine of a moved replica stays out.

Two machines that both ran replica 2 would depose each other without end, and take each other's
connections. So the store has a *claim* for each number, and a replica takes no part until it has
checked its own. Of two machines, the one whose credentials were issued later wins: a new machine
gets new credentials, and all are dated by the same clock. A restore voids every claim, because the
backup may come from other machines.

Under one host name, older credentials may also be the same machine's, put back with an old disk.
So it *disputes* the claim. A holder that runs writes its claim again, and one that does not loses.
"""

import asyncio
from contextlib import suppress

from msgspec import structs

from hocket.model.errors import HocketError
from hocket.scheduler.replication.log import Keys
from hocket.scheduler.timeouts import CLAIM_S, RETRY_S
from hocket.store.client import Absent, Equals, Guard, Put, Range
from hocket.store.gateway import OutcomeUnknown
from hocket.store.layout import Holder, claim_key, open_claim, seal_claim

UNANSWERED_CHECKS = 10  # after which a disputed claim has no holder


class ReplicaMoved(HocketError):
    """Another machine has taken over this replica's number."""


class Claim:
    def __init__(self, store: Keys, replica: int, host: str, issued_ms: int) -> None:
        self.granted = asyncio.Event()
        self._store = store
        self._replica, self._host, self._issued_ms = replica, host, issued_ms
        self._key = claim_key(replica)
        self._disputed_checks = 0

    async def keep(self) -> None:
        """Takes the claim and keeps checking it. Runs until it raises `ReplicaMoved`."""
        while True:
            with suppress(OutcomeUnknown):
                await self._check()
            is_calm = self.granted.is_set() or self._disputed_checks
            await asyncio.sleep(CLAIM_S if is_calm else RETRY_S)

    async def _check(self) -> None:
        (found,) = (await self._store.transact([], [Range(self._key)])).ranges
        holder = open_claim(self._key, found[0].value) if found else None
        mine = Holder(self._store.restored_s or 0, self._issued_ms, self._host)
        guard = Equals(self._key, found[0].value) if found else Absent(self._key)
        if holder and holder > mine:
            is_answered = holder.undisputed and self._disputed_checks
            if holder.host != self._host or self.granted.is_set() or is_answered:
                raise self._moved(holder)
            if holder.undisputed:
                disputed = structs.replace(holder, undisputed=False)
                self._disputed_checks += await self._write(guard, disputed)
                return
            self._disputed_checks += 1
            if self._disputed_checks <= UNANSWERED_CHECKS or not await self._write(guard, mine):
                return
        self.granted.set()  # before the write, since a full store must still be read
        if holder is None or holder < mine:
            await self._write(guard, mine)

    async def _write(self, guard: Guard, holder: Holder) -> bool:
        put = Put(self._key, seal_claim(self._key, holder))
        return (await self._store.transact([guard], [put])).succeeded

    def _moved(self, holder: Holder) -> ReplicaMoved:
        return ReplicaMoved(
            f"replica {self._replica} has moved to {holder.host}, with newer credentials than "
            f"this machine's; stop it here for good. To move it back, run "
            f"`hocket issue replica {self._replica}` and copy the new folder here"
        )
