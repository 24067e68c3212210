"""An operator's actions on the store. They need a replica's credentials, so run on its machine."""

import asyncio
import contextlib
import logging
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Literal

from msgspec import Struct

from hocket.model.errors import HocketError
from hocket.model.formats import FormatMismatch
from hocket.site.authority import expires_s
from hocket.site.config import Site
from hocket.site.tls import store_context
from hocket.store.client import Delete, Range, Store, StoreReplaced
from hocket.store.gateway import Gateway, OutcomeUnknown
from hocket.store.layout import MARK_KEY, SOURCE_KEY
from hocket.store.managed import maintenance
from hocket.store.managed.peers import Supervisors
from hocket.store.managed.process import run_tool
from hocket.store.managed.rules import (
    Order,
    Position,
    Running,
    Stop,
    Stopped,
    View,
    doubts,
    leading,
    majority,
    most_have_data,
)
from hocket.store.managed.seed import check_backup, digest_of
from hocket.store.patience import own_timeout
from hocket.store.programs import find_programs
from hocket.store.timeouts import (
    BOOTSTRAPPING_S,
    HUNG_S,
    MOST_CLOCK_ERROR_S,
    ONE_OFF_DEADLINE_S,
)

log = logging.getLogger(__name__)

_STALLED = "its etcd applies no changes, as when a disk has hung"
_TRIES = 3


class MemberView(Struct):
    replica: int
    state: Literal[
        "voter", "leaderless", "joining", "stopped", "empty", "damaged", "failed", "silent"
    ]
    note: str
    index: int | None = None
    size_bytes: int | None = None
    generation: int | None = None
    clock_error_ms: float = 0.0  # it is at least this far ahead of this machine


def local_replica(site: Site) -> int | None:
    here = (n for n in range(len(site.replicas)) if site.store_credentials_file(n).exists())
    return next(here, None)


@contextlib.asynccontextmanager
async def operate(site: Site, replica: int | None = None) -> AsyncIterator["Operator"]:
    replica = local_replica(site) if replica is None else replica
    if replica is None:
        raise HocketError(
            f"{site.folder} has no store credentials; run this on a replica's machine"
        )
    context, credentials = store_context(site, replica), site.store_credentials_file(replica)
    if not site.store_endpoints and expires_s(credentials) < time.time():
        raise HocketError(
            f"{credentials} has expired by this machine's clock, so no member would answer; "
            f"renew it with `hocket issue replica {replica}`"
        )
    gateway = Gateway(context)
    async with gateway.session:
        yield Operator(site, replica, gateway)


class Operator:
    def __init__(self, site: Site, me: int, gateway: Gateway) -> None:
        self.site, self.me, self._gateway = site, me, gateway
        self._peers = Supervisors(gateway.session, site, own_timeout)

    async def members(self) -> list[MemberView]:
        return await asyncio.gather(*map(self._member, range(len(self.site.store_urls))))

    async def absent(self) -> frozenset[int]:
        """The replicas that do not answer, which must be few enough to go on without."""
        view = await self._settled_view()
        absent = frozenset(member for member, status in enumerate(view) if status is None)
        await self._check_fit()
        if self.me in absent or len(absent) >= majority(len(view)):
            raise HocketError(
                f"replica {' and '.join(map(str, sorted(absent)))} does not answer; first start "
                "`hocket scheduler` here and on most of the others, with empty disks if need be"
            )
        return absent

    async def create(self) -> None:
        for member, status in enumerate(await self._view()):
            if status is None:
                await self._check_fit(member)
                raise HocketError(f"replica {member} does not answer; start every replica first")
            if not isinstance(status, Stopped) or status.stop.disk or status.stop.damage:
                raise HocketError(f"replica {member} has a store already, so nothing was done")
        slowest_ms = min(member.clock_error_ms for member in await self.members())
        await self._carry_out(Order("create", at_ms=_now_ms() + int(min(slowest_ms, 0))))

    async def check_vouching(self) -> None:
        """Raises unless `hocket store vouch` is all that the store is waiting for."""
        view = await self._leaderless_view("vouch for")
        if not most_have_data(view) and doubts(view):
            raise HocketError(
                f"nothing was done, because too few disks are sure to be whole ({doubts(view)}); "
                "bring the other replicas back with their disks, or run `hocket store recover`"
            )
        if not most_have_data(view):
            raise HocketError(
                "vouching needs most replicas running with their disks, so nothing was done; "
                "start them, mount the disks, or run `hocket store recover`"
            )
        if not await self._is_connected_to_most():
            raise HocketError(
                f"replica {self.me} and most of the others do not reach each other both ways, so "
                "nothing was done; repair the network, or run this on another replica's machine"
            )

    async def vouch(self) -> None:
        await self.check_vouching()
        await self._carry_out(Order("vouch"))

    async def recover(self, without: frozenset[int]) -> None:
        view = await self._leaderless_view("recover from")
        if all(s is None or (isinstance(s, Stopped) and not s.stop.disk) for s in view):
            mine = view[self.me]
            if not (isinstance(mine, Stopped) and mine.stop.damage):
                raise HocketError(
                    "no member that answers has any sound data; restore a backup instead, or run "
                    "this on the machine of a damaged member, to try its database"
                )
        await self._check_clocks()
        await self._carry_out(Order("recover", without, at_ms=_now_ms()))

    async def restore(
        self, backup: Path, without: frozenset[int], whole: Path | None = None
    ) -> None:
        """`whole` is the file of which this is the store's part. The replica gets that first."""
        backup = await asyncio.to_thread(backup.resolve, strict=True)
        with backup.open("rb") as file:
            await _check_backup(backup, f"nothing was done, because {backup}")
            digest = await asyncio.to_thread(digest_of, file)
            behind_ms = await self._check_clocks()
            if whole and (why := await self._peers.give_whole_backup(self.me, whole)):
                advice = "if this command is cut short, run `hocket store restore-history`"
                log.warning(
                    "Replica %d keeps no copy of the history (%s), so %s.", self.me, why, advice
                )
            order = Order("restore", without, at_ms=_now_ms())
            await self._peers.give_backup(self.me, order, file)
        if await self._await_store(order.at_ms, behind_ms) != digest:
            raise HocketError(
                f"the store came back from other data than {backup}, because another restore or "
                "a recovery was ordered at the same time; agree on one, and run that again"
            )

    async def copy_store(self, target: Path) -> None:
        """Writes a checked copy, with all that was acknowledged before this call."""
        target = await asyncio.to_thread(target.resolve)
        failures = []
        async for endpoint in self._current_endpoints():
            try:
                return await self._copy_from(endpoint, target)
            except HocketError as error:
                failures.append(f"from {endpoint}, {error}")
                log.warning("No backup could be taken %s", failures[-1])
        if failures:
            raise HocketError(f"no backup was saved: {failures[0]}")
        raise HocketError("the store has no leader; `hocket store status` says what to do")

    async def _copy_from(self, endpoint: str, target: Path) -> None:
        if self.site.store_endpoints:
            await self._drop_a_stale_mark(endpoint)
        credentials = self.site.store_credentials_file(self.me)
        tls = (
            f"--cacert={self.site.store_ca_file}",
            f"--cert={credentials}",
            f"--key={credentials}",
        )
        save = "snapshot", "save", target, f"--endpoints={endpoint}", "--command-timeout=600s"
        await run_tool(find_programs().etcdctl, *save, *tls, cwd=target.parent)
        await _check_backup(target, "its log")

    async def _drop_a_stale_mark(self, endpoint: str) -> None:
        """A site's own etcd may have one from our backup, which a restore by hand left behind."""
        store = Store(self._gateway, [endpoint], ONE_OFF_DEADLINE_S, is_managed=False)
        for mark in (await store.transact([], [Range(MARK_KEY)])).ranges[0]:
            if mark.value.partition(b" ")[2] != b"%d" % (store.restored_s or 0):
                await store.transact([], [Delete(MARK_KEY)])

    async def _view(self) -> View:
        if self.site.store_endpoints:
            raise HocketError("this site brings its own etcd, so manage it with etcd's own tools")
        return await self._peers.view()

    async def _settled_view(self) -> View:
        if not self.site.store_endpoints:
            await self._peers.let_hearsay_settle()
        return await self._view()

    async def _leaderless_view(self, nothing_to: str) -> View:
        """Members go on telling of a leader for a moment after it has gone, so it is tried."""
        deadline_s = time.monotonic() + 2 * HUNG_S
        while leading(view := await self._settled_view()):
            answers = await asyncio.gather(*(self._applies(url, 1) for url in self.site.store_urls))
            if any(answers) or time.monotonic() > deadline_s:
                raise HocketError(f"the store has a leader, so there is nothing to {nothing_to}")
            await asyncio.sleep(0.1)
        await self._check_fit()
        return view

    async def _check_fit(self, member: int | None = None) -> None:
        member = self.me if member is None else member
        if (report := await self._peers.report(member)) and report.fault:
            raise HocketError(
                f"nothing was done, because replica {member} counts as missing: {report.fault}; "
                "mend that, or run this on another replica's machine"
            )

    async def _is_connected_to_most(self) -> bool:
        heard = (await self._peers.gossip(self.me)).heard
        return 1 + len(heard) >= majority(len(self.site.replicas))

    async def _member(self, number: int) -> MemberView:
        member = MemberView(number, "silent", "its etcd does not answer, or knows of no leader")
        with contextlib.suppress(OutcomeUnknown):
            health = await maintenance.ask_health(self._gateway, self.site.store_urls[number])
            note = "; ".join(health.errors)
            member = MemberView(number, "voter", note, health.raft_index, health.db_size)
        if self.site.store_endpoints:
            if member.state == "voter" and not await self._applies(self.site.store_urls[number]):
                member.state, member.note = "failed", _STALLED
            return member
        await self._peers.report(number)  # so that the handshake is not in the timed trip
        asked_s, report, answered_s = time.time(), await self._peers.report(number), time.time()
        if report is None:
            member.note = "its replica does not answer; start `hocket scheduler` there"
            return member
        member.note = report.note or member.note
        nearest_s = min(max(report.clock_s, asked_s), answered_s)
        member.clock_error_ms = 1000 * (report.clock_s - nearest_s)
        match report.status:
            case Running(generation, standing="voter"):
                member.generation = generation
                member.state = "voter" if member.state == "voter" else "leaderless"
            case Stopped(Stop(disk=None, damage=damage)) if damage:
                member.state = "damaged"
                if damage not in member.note:
                    member.note = f"its data counts as lost, because {damage}; {member.note}"
            case Stopped(Stop(disk=None)):
                member.state = "empty"
            case Stopped(Stop(disk=Position(generation, _, index))):
                member.state, member.generation, member.index = "stopped", generation, index
            case _:
                member.state = "joining"
        if report.fault:
            member.state, member.note = "failed", f"it counts as missing, because {report.fault}"
        elif report.stalled:
            member.state, member.note = "failed", _STALLED
        return member

    async def _check_clocks(self) -> int:
        """Raises if the clocks disagree, since a restore's time decides which keys expire.

        Returns how far the slowest is behind this machine's, in milliseconds.
        """
        for member in (members := await self.members()):
            if abs(error_s := member.clock_error_ms / 1000) > MOST_CLOCK_ERROR_S:
                raise HocketError(
                    f"the clock of replica {member.replica} is {error_s:+.0f} s from this "
                    "machine's, so nothing was done; correct the clocks first"
                )
        return int(max(0, *(-member.clock_error_ms for member in members)))

    async def _current_endpoints(self) -> AsyncIterator[str]:
        """The members that have just applied a transaction of ours, and so all before it."""
        untried = list(self.site.store_urls)
        for endpoint in self.site.store_urls * _TRIES:
            if endpoint in untried and await self._applies(endpoint, tries=1):
                untried.remove(endpoint)
                yield endpoint

    async def _applies(self, endpoint: str, tries: int = _TRIES) -> bool:
        is_managed = not self.site.store_endpoints
        store = Store(self._gateway, [endpoint], ONE_OFF_DEADLINE_S, is_managed=is_managed)
        for _ in range(tries):
            with contextlib.suppress(OutcomeUnknown, StoreReplaced):
                await store.transact([], [])
                return True
        return False

    async def _carry_out(self, order: Order) -> None:
        await self._peers.give(self.me, order)
        await self._await_store()

    async def _await_store(self, restore_ms: int = 0, behind_ms: int = 0) -> bytes | None:
        """Returns what it was last restored from.

        An earlier restore may end after this one was ordered, but its generation is lower.
        """
        deadline_s, note = time.monotonic() + BOOTSTRAPPING_S, ""
        while time.monotonic() < deadline_s:
            report = await self._peers.report(self.me)  # first, so that the store is no older
            for endpoint in self.site.store_urls:
                with contextlib.suppress(OutcomeUnknown, StoreReplaced):
                    store = Store(self._gateway, [endpoint], ONE_OFF_DEADLINE_S)
                    result = await store.transact([], [Range(MARK_KEY), Range(SOURCE_KEY)])
                    found = {item.key: item.value for items in result.ranges for item in items}
                    mark = found.get(MARK_KEY, b"").partition(b" ")[0]
                    generation = int(mark) if mark.isdigit() else 0
                    is_new = (store.restored_s or 0) >= (restore_ms - behind_ms) // 1000
                    if generation >= restore_ms and is_new:
                        return found.get(SOURCE_KEY)
                    if report and report.is_settled:
                        raise HocketError(
                            f"the store goes on without this restore, and replica {self.me} no "
                            "longer has the order; see its log, and run this again"
                        )
            if report:
                note = report.fault or report.note or note
            await asyncio.sleep(0.1)
        raise HocketError(
            f"it has not been done yet, and replica {self.me} last said: {note or 'nothing'}. "
            "See `hocket store status` and the replicas' logs"
        )


def _now_ms() -> int:
    return int(1000 * time.time())


async def _check_backup(backup: Path, what: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        try:
            await check_backup(Path(scratch), backup, what)
        except FormatMismatch:
            raise
        except HocketError as error:
            raise HocketError(f"{backup} is not a whole backup ({error})") from None
