"""What a leader appends first after an outage, so that nothing is placed on a server that died.

Every server is marked silent, unless its relay vouches for it: see `agents.roll_call`. Those that
are alive report again. The reports that waited through the outage go before the marks, since they
are no sign of life now. All else goes after them, so that no job is placed or started on their
word. The log itself shows the outage until the roll has been called, so a leader that follows this
one does the same: see `core.servers.downtime`.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Protocol

from msgspec import Raw, msgpack
from msgspec.structs import replace

from hocket.model.bitmaps import Bitmap
from hocket.model.relays import FIRST_RELAY
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Command, Proposal, in_groups
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import Downtime
from hocket.scheduler.replication.inbox import Inbox
from hocket.scheduler.replication.waiting import Waiting


class RollCall(Protocol):
    vouched: dict[int, Bitmap]  # by holder

    def is_over(self) -> bool: ...


def own(command: Command) -> Raw:
    """Encodes a command of the leader's own, whose result nobody waits for."""
    return Raw(msgpack.encode(Proposal(0, command)))


_ROLL_CALLED = own(commands.RollCalled())


class AfterAnOutage:
    def __init__(self) -> None:
        self.first: deque[Waiting] = deque()  # what goes into the log before any other proposal
        self.call_the_roll: Callable[[Collection[int], float], RollCall]  # given by the replica
        self._roll_call: RollCall | None = None
        self._after: Downtime | None = None  # the outage that `first` is for

    @property
    def is_marking(self) -> bool:
        """Whether `first` has only a roll call's marks, which a next leader would make again."""
        return bool(self.first) and self.first[-1].proposal is _ROLL_CALLED

    def forget(self) -> None:
        self.first, self._roll_call, self._after = deque(), None, None

    def notice(self, state: State, inbox: Inbox) -> None:
        """If the log shows a new outage, takes the reports out of the inbox."""
        former, self._after = self._after, (after := state.ledger.roll_due_after)
        if after is None or after == former:
            return
        doubted = defaultdict[int, set[int]](set)
        doubted.update((n, set(some)) for n, some in state.attached.items() if n < FIRST_RELAY)
        first, others = deque[Waiting](), deque[Waiting]()
        for waiting in (*self.first, *inbox.take_all()):
            proposal = msgpack.decode(waiting.proposal, type=Proposal)
            match proposal.command:
                case commands.Reported() as report:
                    doubted[report.replica].add(report.server)
                    report = replace(report, status=replace(report.status, ready=()))
                    first.append(_revised(waiting, proposal, report))
                case commands.Attached(holder, servers):
                    doubted[holder].update(servers)
                    first.append(waiting)
                case commands.Progressed() as progress:
                    steps = tuple(each for each in progress.steps if each.reports)
                    first.append(_revised(waiting, proposal, replace(progress, steps=steps)))
                case commands.RollCalled():
                    pass
                case _:
                    others.append(waiting)
        first += map(Waiting.from_now, _marks(doubted, after))
        self.first, self._roll_call = first, None
        inbox.extend(others)

    def awaits_relays(self, state: State) -> bool:
        """Whether all proposals must wait. Once they need not, `first` has the marks."""
        if self.first or (after := state.ledger.roll_due_after) is None:
            return False
        self._roll_call = self._roll_call or self.call_the_roll(_relays_in(state), after.lasted_s)
        if not self._roll_call.is_over():
            return True
        vouched, self._roll_call = self._roll_call.vouched, None
        absent = {n: state.attached[n].difference(vouched.get(n, ())) for n in _relays_in(state)}
        self.first += map(Waiting.from_now, (*_marks(absent, after), _ROLL_CALLED))
        return False


def _revised(waiting: Waiting, proposal: Proposal, command: commands.Command) -> Waiting:
    return Waiting(Raw(msgpack.encode(replace(proposal, command=command))), waiting.since_s)


def _relays_in(state: State) -> list[int]:
    return [holder for holder, some in state.attached.items() if holder >= FIRST_RELAY and some]


def _marks(servers: Mapping[int, set[int]], after: Downtime) -> Iterator[Raw]:
    for holder in servers:
        yield from (own(commands.Detached(holder, it, after)) for it in in_groups(servers[holder]))
