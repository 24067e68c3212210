"""What supervisors, and an operator's commands, ask of a supervisor."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import BinaryIO

import aiohttp
import msgspec
from msgspec import Struct

from hocket.model.errors import HocketError
from hocket.model.formats import SUPERVISORS, Decoder, FormatMismatch
from hocket.site.config import Site
from hocket.store.managed.gossip import Gossip, merge
from hocket.store.managed.rules import Order, Status
from hocket.store.timeouts import (
    BACKUP_QUIET_S,
    FASTEST_POLL_S,
    SEED_QUIET_S,
    SLOWEST_POLL_S,
    SUPERVISOR_S,
)

Timeout = Callable[[float], AbstractAsyncContextManager[object]]

log = logging.getLogger(__name__)


class SupervisorReport(Struct, frozen=True):
    status: Status
    note: str  # what it is doing or waiting for; empty when all is well
    clock_s: float
    gossip: Gossip
    fault: str = ""  # why it counts as missing, although it answers
    stalled: bool = False  # its etcd answers, but applies nothing
    is_settled: bool = False  # its member runs, and it holds no order


ORDER_HEADER = "Hocket-Order"  # in hexadecimal, when the body is a backup
REPORT = Decoder[SupervisorReport](SUPERVISORS, "its report", SupervisorReport)
ORDER = Decoder[Order](SUPERVISORS, "the order", Order)


class Supervisors:
    def __init__(
        self, session: aiohttp.ClientSession, site: Site, timeout: Timeout = asyncio.timeout
    ) -> None:
        self._session = session
        self._timeout = timeout
        self._urls = [f"https://{r.host}:{r.supervisor_port}" for r in site.replicas]
        self._of_another_release: set[int] = set()  # members, each of which is logged once
        self._asking: dict[int, asyncio.Task[SupervisorReport | None]] = {}  # by member
        self._unreachable: frozenset[int] = frozenset()  # in the last round of gossip

    async def view(self) -> list[Status | None]:
        """Each member's status as it gives it, or else as another has heard it."""
        reports = await self._reports()
        answered = [report for report in reports if report]
        heard = {n: one.status for report in answered for n, one in report.gossip.heard.items()}
        return [report.status if report else heard.get(n) for n, report in enumerate(reports)]

    async def let_hearsay_settle(self) -> None:
        """A dead member's last status is passed on for a few rounds, so wait those out."""
        reports = await self._reports()
        heard = {member for report in reports if report for member in report.gossip.heard}
        if any(report is None and member in heard for member, report in enumerate(reports)):
            await asyncio.sleep(len(reports) * (SLOWEST_POLL_S + SUPERVISOR_S))

    async def gossip(self, me: int) -> Gossip:
        """A member that did not answer last time holds up no round: its answer serves a later one.

        Otherwise news would lose a whole timeout at each member that has a broken link.
        """
        asking = self._asking
        for member in set(range(len(self._urls))) - {me} - asking.keys():
            asking[member] = asyncio.create_task(self._heed(member))
        await asyncio.gather(*(task for n, task in asking.items() if n not in self._unreachable))
        if asking:
            await asyncio.wait(asking.values(), timeout=FASTEST_POLL_S)
        reports = {n: asking.pop(n).result() if asking[n].done() else None for n in list(asking)}
        gossip = merge(me, {n: (r.status, r.gossip) if r else None for n, r in reports.items()})
        self._unreachable = gossip.unreachable
        return gossip

    def stop_asking(self) -> None:
        while self._asking:
            self._asking.popitem()[1].cancel()

    async def _reports(self) -> list[SupervisorReport | None]:
        return await asyncio.gather(*map(self._heed, range(len(self._urls))))

    async def _heed(self, member: int) -> SupervisorReport | None:
        """The member's report, unless it counts as missing."""
        try:
            report = await self.report(member)
        except Exception:
            log.exception("Replica %d counts as missing, because asking it failed", member)
            return None
        return None if report is None or report.fault else report

    async def report(self, member: int) -> SupervisorReport | None:
        url = f"{self._urls[member]}/report"
        try:
            async with (
                self._timeout(SUPERVISOR_S),
                self._session.get(url, raise_for_status=True) as answer,
            ):
                return REPORT.decode(await answer.read())
        except FormatMismatch as mismatch:
            if member not in self._of_another_release:
                self._of_another_release.add(member)
                log.error("Replica %d counts as missing, because %s.", member, mismatch)
            return None
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return None

    async def revocations(self, member: int) -> dict[str, int] | None:
        """What that replica's `revoked.toml` says, if it answers."""
        url = f"{self._urls[member]}/revoked"
        try:
            async with asyncio.timeout(SUPERVISOR_S), self._session.get(url) as answer:
                answer.raise_for_status()
                return msgspec.json.decode(await answer.read(), type=dict[str, int])
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return None

    async def fetch_seed(self, member: int, proposal: str, target: Path) -> None:
        url = f"{self._urls[member]}/seeds/{proposal}"
        timeout = aiohttp.ClientTimeout(connect=SEED_QUIET_S, sock_read=SEED_QUIET_S)
        try:
            async with self._session.get(url, timeout=timeout, raise_for_status=True) as answer:
                with target.open("wb") as file:
                    async for chunk in answer.content.iter_any():
                        file.write(chunk)
        except aiohttp.ClientError as error:
            raise HocketError(f"replica {member} did not send the seed: {error}") from None

    async def give(self, member: int, order: Order) -> None:
        url, body = f"{self._urls[member]}/order", SUPERVISORS.encode(order)
        try:
            async with (
                asyncio.timeout(10 * SUPERVISOR_S),
                self._session.post(url, data=body, raise_for_status=True),
            ):
                pass
        except (aiohttp.ClientError, TimeoutError) as error:
            raise HocketError(f"replica {member} may not have taken the order: {error}") from None

    async def give_whole_backup(self, member: int, backup: Path) -> str:
        """Returns why it was not kept, if it was not."""
        url = f"{self._urls[member]}/whole-backup"
        timeout = aiohttp.ClientTimeout(total=BACKUP_QUIET_S, connect=SEED_QUIET_S)
        try:
            with backup.open("rb") as file:
                async with self._session.post(url, data=file, timeout=timeout) as answer:
                    return await answer.text()
        except (aiohttp.ClientError, TimeoutError) as error:
            return repr(error)

    async def give_backup(self, member: int, order: Order, backup: BinaryIO) -> None:
        url, headers = (
            f"{self._urls[member]}/restore",
            {ORDER_HEADER: SUPERVISORS.encode(order).hex()},
        )
        timeout = aiohttp.ClientTimeout(connect=SEED_QUIET_S)
        try:
            async with (
                asyncio.timeout(BACKUP_QUIET_S),
                self._session.post(url, data=backup, headers=headers, timeout=timeout) as answer,
            ):
                if not answer.ok:
                    why = await answer.text()
                    raise HocketError(
                        f"nothing was done: replica {member} cannot take the backup: {why}"
                    )
        except (aiohttp.ClientError, TimeoutError) as error:
            raise HocketError(f"replica {member} may not have taken the order: {error}") from None
