"""Automatic fencing: the leader switches a silent server off, sees that it is off, and fences it.

Only a server that holds jobs is switched off, since fencing any other frees nothing. The fence
names the incarnation and the silence as they were before the power command ran. So it does nothing
to a server that has been heard from since, and it stays valid if the leader changes meanwhile.
A silent rack's feed is dealt with likewise. `core.servers.power_orders` has the limits, and the
guard against a late power command.
"""

import asyncio
import heapq
import logging
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, islice
from random import Random

from hocket.model.spec import as_line
from hocket.scheduler.agents.power_inquiries import MOST_AT_ONCE, PowerInquiries, Untested
from hocket.scheduler.agents.silences import Silences
from hocket.scheduler.core.servers import power_orders
from hocket.scheduler.core.servers.presence import silence_of
from hocket.scheduler.core.servers.survey import Survey
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import (
    ClosePowerOrder,
    Command,
    OrderPowerOff,
    OrderRackOff,
    PowerGround,
    Refused,
    Result,
    SilentServer,
)
from hocket.scheduler.core.state.server import DEAD_REPLICA, FORGOTTEN_REPLICA, PowerOrder, Server
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.timeouts import REQUEST_S, UNNOTICED_S, now_s, until
from hocket.site.power import TIMEOUT_S, Power, PowerFailed, limits_of

MOST_ORDERS = 256  # under way at once: two large racks

logger = logging.getLogger(__name__)

_Target = tuple[int, bool]  # a number, and whether it is a rack's


class Fencing:
    def __init__(
        self,
        power: Power | None,
        peers: Peers,
        silences: Silences,
        write: Callable[[Command], Awaitable[Result]],
        tasks: asyncio.TaskGroup,
        may_be_heard: Callable[[int], Awaitable[bool]] | None = None,
        hidden_for_s: Callable[[int], float] = lambda _: 0.0,
    ) -> None:
        """`hidden_for_s` says how long a server's relays may keep it silent."""
        self._hidden_for_s = hidden_for_s
        self._power = power
        self._peers = peers
        self._silences = silences
        self._write = write
        self._may_be_heard = may_be_heard
        self._tasks = tasks
        self._inquiries = PowerInquiries(tasks)
        self._busy: set[_Target] = set()
        self._tried_s: dict[_Target, float] = {}  # when its last try ended, while it is overdue
        self._allowed_since_s: dict[int, float] = {}  # by server
        self._last_survey: Survey | None = None
        self._idle_since_s: dict[tuple[int, PowerOrder], float] = {}

    def outlook(self, state: State, number: int) -> str:
        """For `hocket servers`: whether the server will be switched off, or why not."""
        server, power = state.servers[number], self._power
        if server.power_orders and server.replica is not None:
            if (replica := server.power_orders[0].replica) == FORGOTTEN_REPLICA:
                return "a power command from before the restore may still switch it off"
            if replica == DEAD_REPLICA:
                return "a dead replica's power command may still switch it off"
            if not self._peers.reaches(replica):
                return f"replica {replica} may still switch it off; see `hocket server reclaim`"
            return f"replica {replica} may still switch it off"
        if server.state != "silent" or not server.tasks:
            return ""
        if (leader := state.ledger.leader) in self._peers.lacking_power():
            return f"not switched off, because replica {leader} leads, and has no fencing.toml"
        if power is None:
            return ""
        if _ground(power, survey := self._survey(state, power), number):
            if (wait_s := self._wait_s(power, number)) == math.inf:
                return "not switched off, because its relay runs another release"
            return server.power_failure or f"to be switched off after {wait_s:g} s of silence"
        why = power_orders.obstacle(state, number, survey)
        return "; ".join(filter(None, [f"not switched off, because {why}", server.power_failure]))

    async def check_not_on(self, servers: Mapping[str, Server], rack: str = "") -> None:
        """Refuses an operator's fence of these servers, by name, unless they may all be off."""
        if (power := self._power) is None:
            peers = self._peers
            for other in filter(peers.reaches, peers.others):
                if peers.greetings[other].switches_off:
                    why = f"replica {peers.me} cannot ask whether it is on"
                    advice = f"give it the fencing.toml of replica {other}, and restart it"
                    name = next(iter(servers))
                    raise Refused("conflict", f"{name} is not fenced, since {why}; {advice}")
            return
        await self._inquiries.check_none_on(power, servers, rack)

    def sweep(self, state: State, leading: bool) -> None:
        self._last_survey = None
        self._close_idle_orders(state, leading)
        if leading and self._power:
            self._switch_off_overdue(state, self._power)
        else:
            self._allowed_since_s.clear()

    def _wait_s(self, power: Power, number: int) -> float:
        return max(power.silent_s, self._hidden_for_s(number))

    def _is_overdue(self, power: Power, number: int) -> bool:
        return self._silences.lasted_s(number) >= self._wait_s(power, number)

    def _survey(self, state: State, power: Power) -> Survey:
        """It lasts until the next sweep. The log judges each order afresh."""
        if not self._last_survey or self._last_survey.state is not state:
            self._last_survey = Survey(state, *limits_of(power, len(state.servers)))
        return self._last_survey

    def _switch_off_overdue(self, state: State, power: Power) -> None:
        """Begins to switch off the servers that have been silent for too long.

        The limits must allow it throughout the second half of the wait. Otherwise the last server
        to come back from a partition would look like one that had long been dead alone. The others
        are only asked whether they are off already.
        """
        half_s, lasted_s = power.silent_s / 2, self._silences.lasted_s
        survey = self._survey(state, power)
        silent = [n for n in sorted(state.silent) if state.servers[n].tasks]
        self._allowed_since_s = {
            number: self._allowed_since_s.get(number, now_s())
            for number in power_orders.outside_crowds(state, silent, survey.most_at_once)
            if lasted_s(number) >= half_s and _ground(power, survey, number)
        }
        overdue = [n for n in silent if self._is_overdue(power, n) and not state.servers[n].unheard]
        allowed = [n for n in self._allowed_since_s if self._was_allowed(power, n)]
        racks = {state.ledger.cluster.rack_of[n] for n in overdue} if power.of_racks else set()
        dark = [(rack, True) for rack in sorted(racks) if not state.counters.heard_of_rack[rack]]
        # One that will soon be allowed is left alone, so that it is tried as soon as it may be.
        asked = [(number, False) for number in overdue if number not in self._allowed_since_s]
        ordered = [(number, False) for number in sorted(set(allowed).intersection(overdue))]
        tried_s = self._tried_s
        self._tried_s = {it: tried_s[it] for it in chain(dark, asked, ordered) if it in tried_s}
        due_racks = self._next_of(dark, half_s)
        members = state.ledger.cluster.servers_by_rack() if due_racks else ()
        for target in due_racks:
            self._try(target, partial(self._fence_rack, power, state, members[target[0]]))
        for target in self._next_of(ordered, half_s, MOST_ORDERS) + self._next_of(asked, half_s):
            self._try(target, partial(self._fence, power, state, target[0]))

    def _next_of(
        self, targets: Sequence[_Target], pause_s: float, most: int = MOST_AT_ONCE
    ) -> list[_Target]:
        """Those to try now: only so many at once, and first those that have waited longest."""
        by_s, tried_s = now_s() - pause_s, self._tried_s
        idle = [it for it in targets if it not in self._busy]
        due = (it for it in idle if tried_s.get(it, by_s) <= by_s)
        room = most - (len(targets) - len(idle))
        return heapq.nsmallest(room, due, key=lambda it: tried_s.get(it, -math.inf))

    def _was_allowed(self, power: Power, number: int) -> bool:
        return now_s() - self._allowed_since_s.get(number, math.inf) >= power.silent_s / 2

    def _try(self, target: _Target, fence: Callable[[], Awaitable[None]]) -> None:
        async def run() -> None:
            try:
                await fence()
            finally:
                self._busy.discard(target)
                self._tried_s[target] = now_s()

        self._busy.add(target)
        self._tasks.create_task(run())

    async def _fence(self, power: Power, state: State, number: int) -> None:
        name, it = state.server_name(number), silence_of(state, number)
        limits = limits_of(power, len(state.servers))
        ground = (
            _ground(power, self._survey(state, power), number)
            if self._was_allowed(power, number)
            else None
        )
        try:
            # A switch that cannot be reached must not use up the limit.
            if await power.is_off(name):
                try:
                    heard = state.server_name(_heard(state, power))
                    await self._inquiries.check_sees_power(power, heard)
                    ground = "off"
                except Untested:  # so it is taken to be on, and counts against the limits
                    if not ground:
                        raise
            if ground:
                me = self._peers.me
                order = OrderPowerOff(number, it.incarnation, it.since_s, me, *limits, ground)
                await self._switch_off(power, name, state, order, [it])
        except Refused as refusal:
            logger.warning("Did not fence %s: %s.", name, refusal)
        except PowerFailed as failure:
            why, server = as_line(str(failure)), state.servers[number]
            if why != server.power_failure or not power_orders.has_failed(state, server):
                logger.error("Did not fence %s, because %s.", name, failure)
                await self._offer(commands.PowerOffFailed(number, it.since_s, why))

    async def _fence_rack(self, power: Power, state: State, members: Sequence[int]) -> None:
        feeds, name = power.of_racks, f"rack{state.ledger.cluster.rack_of[members[0]]}"
        assert feeds
        numbers = [number for number in members if not state.servers[number].removed]
        if not all(self._is_overdue(power, number) for number in numbers):
            return
        silences = tuple(silence_of(state, number) for number in numbers)
        limits = limits_of(power, len(state.servers))
        try:
            if is_off := await feeds.is_off(name):
                heard = state.ledger.cluster.rack_of[_heard(state, power)]
                await self._inquiries.check_sees_power(feeds, f"rack{heard}")
            busy = [number for number in numbers if state.servers[number].tasks]
            was_allowed = power.when_stalled and all(self._was_allowed(power, n) for n in busy)
            why = power_orders.rack_obstacle(state, numbers, is_off, self._survey(state, power))
            if (is_off or was_allowed) and not why:
                order = OrderRackOff(silences, self._peers.me, *limits, is_off)
                await self._switch_off(feeds, name, state, order, silences)
        except (Refused, PowerFailed) as failure:
            logger.warning("Did not fence %s: %s.", name, failure)

    async def _switch_off(
        self,
        power: Power,
        name: str,
        state: State,
        order: OrderPowerOff | OrderRackOff,
        silences: Sequence[SilentServer],
    ) -> None:
        """Gives the order, runs the command, and fences those of its servers that hold jobs."""

        def own_orders() -> dict[int, PowerOrder]:
            kind = self._peers.me, isinstance(order, OrderRackOff)
            return {
                it.server: one
                for it in silences
                for one in state.servers[it.server].power_orders
                if (one.replica, one.of_rack) == kind
            }

        if not (busy := tuple(it for it in silences if state.servers[it.server].tasks)):
            return
        numbers = [it.server for it in silences]
        is_off = order.is_off if isinstance(order, OrderRackOff) else order.ground == "off"
        questions = map(self._may_be_heard, numbers) if self._may_be_heard and not is_off else ()
        if any(await asyncio.gather(*questions)):
            raise Refused("conflict", "an agent may be heard where the log cannot know it yet")
        earlier, ordered_s = own_orders(), now_s()
        await self._write(order)
        if now_s() - ordered_s > REQUEST_S:
            raise Refused("unavailable", "this replica was paused after it gave the order")
        opened = {} if earlier else own_orders()  # or an earlier command may still act
        await power.switch_off(name)
        try:
            await self._fence_those_off(state, busy, isinstance(order, OrderRackOff))
        except (Refused, PowerFailed) as failure:
            logger.warning("Did not fence %s: %s.", name, failure)
        # One that came back meanwhile has closed no connection, and would be given jobs.
        await until(lambda: all(state.servers[n].replica is None for n in opened), UNNOTICED_S)
        await asyncio.gather(*(self._offer(ClosePowerOrder(*each)) for each in opened.items()))

    async def _fence_those_off(
        self, state: State, busy: tuple[SilentServer, ...], by_feed: bool
    ) -> None:
        if by_feed and self._power:
            names = [state.server_name(it.server) for it in busy]
            await self._inquiries.check_none_outlives_its_feed(self._power, names)
        if busy := tuple(it for it in busy if state.servers[it.server].fenced is None):
            reason = f"switched off by replica {self._peers.me}, having been silent"
            await self._write(commands.FenceAll(busy, reason))

    def _close_idle_orders(self, state: State, leading: bool) -> None:
        """Closes the power orders that this replica is not working on.

        It waits out the command's time limit first, since an earlier process may have left it
        running.
        """
        peers, rack_of = self._peers, state.ledger.cluster.rack_of
        self._idle_since_s = {
            (number, order): self._idle_since_s.get((number, order), now_s())
            for number in sorted(state.with_power_orders)
            for order in state.servers[number].power_orders
            if (rack_of[number] if order.of_rack else number, order.of_rack) not in self._busy
            if order.replica == peers.me or (leading and order.replica >= peers.replicas)
        }
        timeout_s = self._power.timeout_s if self._power else TIMEOUT_S
        for (number, order), since_s in self._idle_since_s.items():
            if now_s() - since_s > timeout_s:
                self._tasks.create_task(self._offer(ClosePowerOrder(number, order)))

    async def _offer(self, command: Command) -> None:
        """Proposes a command without waiting. A later sweep proposes it again if need be."""
        with suppress(Refused):
            await self._write(command)


def _ground(power: Power, survey: Survey, number: int) -> PowerGround | None:
    """On which a server that is on may be switched off just now."""
    state, rack = survey.state, survey.state.ledger.cluster.rack_of[number]
    if not (
        power_orders.is_rack_silent(state, rack) or power_orders.obstacle(state, number, survey)
    ):
        return "silent"
    if power.when_stalled and not power_orders.obstacle_when_stalled(state, number, survey):
        return "stalled"
    return None


def _heard(state: State, power: Power) -> int:
    """A server that is. Each round of tries has another, in case its controller is broken."""
    if not (count := sum(map(len, state.attached.values()))):
        raise Untested("no server is heard, so the power command cannot be tested")
    place = Random(int(2 * now_s() / power.silent_s)).randrange(count)
    return next(islice(chain(*state.attached.values()), place, None))
