"""Keeps a replica's revocations and the log's the same, by adding each to the other."""

import asyncio
from contextlib import suppress
from itertools import islice

from hocket.scheduler.core.commands import Refused, Revoke
from hocket.scheduler.replica import Replica
from hocket.site.authenticator import REREAD_S, Authenticator

MOST_A_COMMAND = 1_000


class Revocations:
    def __init__(self, replica: Replica, authenticator: Authenticator) -> None:
        self._replica, self._authenticator = replica, authenticator
        self._learned: dict[str, int] = {}
        replica.listeners.append(lambda _: self._learn())
        self._learn()

    async def tell_the_log(self) -> None:
        while True:
            if news := self._authenticator.revoked_beyond(self._replica.state.ledger.revoked_ms):
                with suppress(Refused):
                    await self._replica.write(Revoke(dict(islice(news.items(), MOST_A_COMMAND))))
            await asyncio.sleep(REREAD_S / 4)

    def _learn(self) -> None:
        if (logged := self._replica.state.ledger.revoked_ms) is not self._learned:
            self._learned = logged
            self._authenticator.learn(logged)
