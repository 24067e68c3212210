"""Automatic fencing: the leader switches a silent server off, sees that it is off, and fences it.

Only a server that holds jobs is switched off, since fencing any other frees nothing. The fence
names the incarnation and the silence as they were before the power command ran. So it does nothing
to a server that has been heard from since, and it stays valid if the leader changes meanwhile.
`core.power_orders` has the limits, and the guard against a late power command.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress

from hocket.model.spec import as_line
from hocket.scheduler.agents.silences import Silences
from hocket.scheduler.core.servers.power_orders import obstacle
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Command, Refused, Result
from hocket.scheduler.core.state.server import DEAD_REPLICA, FORGOTTEN_REPLICA, PowerOrder, Server
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.timeouts import POWER_ANSWER_KEPT_S, POWER_STATUS_S, REQUEST_S, now_s
from hocket.site.power import TIMEOUT_S, Power, PowerFailed

logger = logging.getLogger(__name__)


class Fencing:
    def __init__(
        self,
        power: Power | None,
        peers: Peers,
        silences: Silences,
        write: Callable[[Command], Awaitable[Result]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._power = power
        self._peers = peers
        self._silences = silences
        self._write = write
        self._tasks = tasks
        self._busy: set[int] = set()  # servers
        self._allowed_since_s: dict[int, float] = {}  # by server
        self._idle_since_s: dict[tuple[int, PowerOrder], float] = {}
        # By the server's name: its silence, when it was asked about, and whether it is on.
        self._inquiries: dict[str, tuple[float, float, asyncio.Task[bool]]] = {}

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
        if why := obstacle(state, number, power.most_at_once, power.most_an_hour):
            return f"not switched off, because {why}"
        return server.power_failure or f"to be switched off after {power.silent_s:g} s of silence"

    async def check_not_on(self, name: str, server: Server) -> None:
        """Refuses an operator's fence if the power command says that the server is on.

        The command may take longer than a request may, so its answer is kept for the next try. If
        it fails, as when the server's controller has lost power too, the operator's word stands.
        """
        if (power := self._power) is None:
            peers = self._peers
            for other in filter(peers.reaches, peers.others):
                if peers.greetings[other].switches_off:
                    why = f"replica {peers.me} cannot ask whether it is on"
                    advice = f"give it the fencing.toml of replica {other}, and restart it"
                    raise Refused("conflict", f"{name} is not fenced, since {why}; {advice}")
            return
        silence, asked_s, is_on = self._inquiries.get(name, (None, 0.0, None))
        is_fresh = now_s() - asked_s < power.timeout_s + POWER_ANSWER_KEPT_S
        if not (is_on and is_fresh and silence == server.silent_since_s):
            is_on = self._tasks.create_task(_is_on(power, name))
            self._inquiries[name] = server.silent_since_s, now_s(), is_on
        await asyncio.wait([is_on], timeout=POWER_STATUS_S)
        if not is_on.done():
            raise Refused("retry_later", f"the power command has yet to say whether {name} is on")
        self._inquiries.pop(name, None)
        if is_on.result():
            why = "its power command says that it is on; switch it off first"
            raise Refused("conflict", f"{name} is not fenced, since {why}")

    def sweep(self, state: State, leading: bool) -> None:
        self._close_idle_orders(state, leading)
        if leading and self._power:
            self._switch_off_overdue(state, self._power)
        else:
            self._allowed_since_s.clear()

    def _switch_off_overdue(self, state: State, power: Power) -> None:
        """Begins to switch off the servers that have been silent for too long.

        The limits must allow it throughout the second half of the wait. Otherwise the last server
        to come back from a partition would look like one that had long been dead alone.
        """
        half_s = power.silent_s / 2
        self._allowed_since_s = {
            number: self._allowed_since_s.get(number, now_s())
            for number in sorted(state.silent - self._busy)
            if state.servers[number].tasks
            and self._silences.lasted_s(number) >= half_s
            and not obstacle(state, number, power.most_at_once, power.most_an_hour)
        }
        for number, since_s in self._allowed_since_s.items():
            if now_s() - since_s >= half_s:
                self._busy.add(number)
                self._tasks.create_task(self._fence(power, state, number, state.servers[number]))

    async def _fence(self, power: Power, state: State, number: int, server: Server) -> None:
        name = state.server_name(number)
        incarnation, silence = server.incarnation, server.silent_since_s
        limits = power.most_at_once, power.most_an_hour
        order = commands.OrderPowerOff(number, incarnation, silence, self._peers.me, *limits)
        try:
            await power.is_off(name)  # a switch that cannot be reached must not use up the limit
            ordered_s = now_s()
            await self._write(order)
            if now_s() - ordered_s > REQUEST_S:
                raise Refused("unavailable", "this replica was paused after it gave the order")
            opened = self._own_order(state.servers[number])
            await power.switch_off(name)
            if opened and not self._own_order(server):  # or an earlier command may still act
                await self._offer(commands.ClosePowerOrder(number, opened))
            reason = f"switched off by replica {self._peers.me}, having been silent"
            await self._write(commands.Fence(number, incarnation, reason, silence))
        except Refused as refusal:
            logger.warning("Did not fence %s: %s.", name, refusal)
        except PowerFailed as failure:
            logger.error("Did not fence %s, because %s.", name, failure)
            await self._offer(commands.PowerOffFailed(number, silence, as_line(str(failure))))
        finally:
            self._busy.discard(number)

    def _own_order(self, server: Server) -> PowerOrder | None:
        return next((one for one in server.power_orders if one.replica == self._peers.me), None)

    def _close_idle_orders(self, state: State, leading: bool) -> None:
        """Closes the power orders that this replica is not working on.

        It waits out the command's time limit first, since an earlier process may have left it
        running.
        """
        peers = self._peers
        self._idle_since_s = {
            (number, order): self._idle_since_s.get((number, order), now_s())
            for number in sorted(state.with_power_orders - self._busy)
            for order in state.servers[number].power_orders
            if order.replica == peers.me or (leading and order.replica >= peers.replicas)
        }
        timeout_s = self._power.timeout_s if self._power else TIMEOUT_S
        for (number, order), since_s in self._idle_since_s.items():
            if now_s() - since_s > timeout_s:
                self._tasks.create_task(self._offer(commands.ClosePowerOrder(number, order)))

    async def _offer(self, command: Command) -> None:
        """Proposes a command without waiting. A later sweep proposes it again if need be."""
        with suppress(Refused):
            await self._write(command)


async def _is_on(power: Power, name: str) -> bool:
    try:
        return not await power.is_off(name)
    except PowerFailed as failure:
        logger.warning("Cannot tell whether %s is on, because %s.", name, failure)
        return False
