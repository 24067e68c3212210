"""The commands that the log holds.

A command is a request, not a result. Every replica judges it against the same state when its entry
is applied, so one that arrives late or twice is refused or does nothing, the same way everywhere.
"""

from collections.abc import Iterable, Iterator
from typing import Literal

from msgspec import Struct

from hocket.model import topology
from hocket.model.api import (
    Acknowledgement,
    Done,
    JobState,
    NewServer,
    PodSettings,
    PoolSettings,
    Problem,
    ProblemCode,
    StateFilter,
    StopSettings,
)
from hocket.model.bitmaps import Bitmap
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.cluster import Cluster
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Status, TaskStatus
from hocket.model.planning import Decision
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.model.tap_api import TapSwitches, TapTrial
from hocket.model.use import Consumed
from hocket.scheduler.core.state.announcements import Announcements
from hocket.scheduler.core.state.history_marks import Link
from hocket.scheduler.core.state.server import PowerOrder
from hocket.scheduler.core.state.tickets import Submission, Ticket
from hocket.scheduler.core.state.times import NO_DOWNTIME, Downtime
from hocket.scheduler.core.state.voids import Void

SERVERS_A_COMMAND = 4096


def in_groups(servers: Iterable[int]) -> Iterator[tuple[int, ...]]:
    """Splits servers among several commands, so that no entry grows with the cluster."""
    ordered = sorted(servers)
    for first in range(0, len(ordered), SERVERS_A_COMMAND):
        yield tuple(ordered[first : first + SERVERS_A_COMMAND])


class _Command(Struct, frozen=True, tag=True, array_like=True):
    pass


class Bootstrap(_Command, frozen=True):
    """Sets the cluster, from the first leader's file. From then on only the log's copy counts."""

    cluster: Cluster


class ClusterPiece(_Command, frozen=True):
    """Part of a `Bootstrap` that is too large for one entry. See `cluster_pieces`."""

    number: int  # from 0
    count: int
    data: bytes


class Restored(_Command, frozen=True):
    """The store was restored from a backup, so everything after the last entry is forgotten."""

    at_s: int
    switches_off: bool = False  # the site has a power command
    epoch: int = 0  # the backup's


class TrustKeys(_Command, frozen=True):
    """Ends the doubt about keys that a restore began. See `forgotten_keys`."""


class TrustMachines(_Command, frozen=True):
    """An operator's word that no machine which was replaced since the backup has registered."""


class KeptRevocations(_Command, frozen=True):
    """A replica has told the log all revocations that it has seen since the restore `since_s`."""

    replica: int
    replicas: int
    since_s: int


class Unlisted(_Command, frozen=True):
    """These servers' agents have called since a restore, and the state has no such servers."""

    servers: tuple[int, ...]


class KeysAtHand(_Command, frozen=True):
    """The leader has the keys of these names. See `sealing`."""

    names: tuple[str, ...]


class Shared(Struct, frozen=True, array_like=True):
    """What was taken out of a submission's spec, to be stored once. See `logins` and `scripts`."""

    login: bytes = b""
    pieces: dict[bytes, bytes] = {}  # this and the next may leave out what the state has
    script: bytes = b""


class Ended(Struct, frozen=True, array_like=True):
    user: str
    state: JobState


class Recalled(Struct, frozen=True, array_like=True):
    """What the replica that took a submission found in the history."""

    serial: int = 0  # up to this record, no job has the key
    ended: dict[str, Ended] = {}  # of the jobs that it depends on


class Stored(_Command, frozen=True):
    """Most replicas have the history on their disks, up to this record."""

    link: Link


class Announced(_Command, frozen=True):
    """The leader has told the site's command of more finished jobs."""

    announcements: Announcements


class GiveUpHistory(_Command, frozen=True):
    """An operator's word that some records of the history are on no disk and in no backup."""

    last: int
    rest: Link  # the record before the first of them


class RegainHistory(_Command, frozen=True):
    """A replica has records of a hole again, so the others are to fetch them."""

    last: int
    rest: Link | None = None  # the record before those that stay given up, if any do


class Recounted(_Command, frozen=True):
    """Adds the dropped elements of the arrays in these records, which 0.3 did not count."""

    first: int
    last: int
    dropped: dict[int, int]  # by serial


class Submit(_Command, frozen=True):
    user: str
    key: str
    spec: JobSpec
    limited: bool = False  # true for anyone but an operator: the tenant's priority limit applies
    recipe: str = ""  # worked out by the replica that took the submission, to spare the others
    issued_ms: int | None = None  # the date of the submitter's credentials
    shared: Shared | None = None  # none: it is all still in the spec
    recalled: Recalled = Recalled()
    parts: tuple[JobSpec, ...] = ()  # the further ones of its set, which share its environment


class Cancel(_Command, frozen=True):
    job: str
    by: str
    only: StateFilter | None = None  # if it is in this state
    parts: tuple[str, ...] = ()  # further ones of its set, which end in the same entry
    is_of_the_set: bool = False  # and not only of some parts, which the set could do without


class PutOnHold(_Command, frozen=True):
    job: str
    by: str


class Release(_Command, frozen=True):
    job: str
    by: str
    by_user: bool = False  # and not by an operator
    issued_ms: int | None = None  # as in `Submit`
    accelerators: int | None = None  # the job's size, if a restore forgot it


class Update(_Command, frozen=True):
    job: str
    by: str
    change: JobUpdate
    limited: bool = False  # as in `Submit`
    longer_by_s: float | None = None
    is_of_one_part: bool = False  # or else the first part of a set stands for them all


class Requeue(_Command, frozen=True):
    job: str
    by: str


class SwitchTiming(_Command, frozen=True):
    job: str | None  # none: the whole cluster
    on: bool


class SetStops(_Command, frozen=True):
    settings: StopSettings


class SwitchTap(_Command, frozen=True):
    switches: TapSwitches


class RecordTapTrial(_Command, frozen=True):
    trial: TapTrial
    by: str


class SetMaxFlows(_Command, frozen=True):
    most_flows_per_pair: int


class SetMaxDelay(_Command, frozen=True):
    max_delay_s: float


class SetFairShare(_Command, frozen=True):
    settings: FairShareSettings


class SetShares(_Command, frozen=True):
    tenant: str
    shares: int | None


class Decided(_Command, frozen=True):
    generation: int  # of the planner that decided
    decision: Decision
    seen: int | None = None  # the position in the log up to which it had been told the facts
    while_loading: bool = False  # so best-fit stood in, which gives no turns
    is_last: bool = False  # that planner had then answered all that it had seen


class AbortGang(_Command, frozen=True):
    """Stops a job that is stuck starting, because one of its servers is silent or unready."""

    job: str
    attempt: int
    server: int | None = None  # that has been so for too long; none: any


class RestartHung(_Command, frozen=True):
    """Stops a job that has been hung for a while, so that it can be restarted."""

    job: str
    attempt: int


class LeaveSickServer(_Command, frozen=True):
    """Moves what jobs it may off a server whose health check keeps failing."""

    server: int


class LeaveSlowServer(_Command, frozen=True):
    """A job's other servers have been waiting for this one."""

    job: str
    attempt: int
    node_rank: int
    slower_by: float  # the share by which its compute is longer
    from_the_start: bool  # it was never seen to keep up in this attempt


class LinkFound(_Command, frozen=True):
    """Probes have shown a cable to be slow, or to drop packets."""

    cable: topology.Link
    gbps: float
    lost: float


class LeaveLinks(_Command, frozen=True):
    """Gets a job off these bad cables. On a pinned fabric, renews all its detours."""

    job: str
    attempt: int
    cables: tuple[topology.Link, ...]


class HashAgain(_Command, frozen=True):
    """Starts a job again in place, since its bursts have become so many times longer."""

    job: str
    attempt: int
    times_longer: int


class CallOffStop(_Command, frozen=True):
    """Calls off a job's proposed stop, if the answers of its tasks are overdue."""

    job: str


class PartialRelease(_Command, frozen=True):
    """Frees the servers of a job's finished tasks for other jobs, while its other tasks linger."""

    job: str
    attempt: int


class Reported(_Command, frozen=True):
    server: int
    replica: int  # the one that its agent is connected to
    status: Status
    losses: dict[str, float] = {}  # by exited job, the share of its time lost to the network
    issued_ms: int = 0  # the date of its agent's credentials
    tickets: tuple[Ticket, ...] = ()  # those of the status, opened
    submissions: tuple[tuple[Ticket, Submission], ...] = ()  # likewise
    unopened: tuple[tuple[str, int, str], ...] = ()  # the job, attempt and key of each that is not


class Run(Struct, frozen=True, array_like=True, gc=False):
    """A task that has not ended began so long ago."""

    server: int
    job: str
    attempt: int
    ran_s: float


class Attached(_Command, frozen=True):
    """These servers' agents are heard, and have no other news. See `in_bulk`."""

    holder: int
    servers: Bitmap
    incarnations: bytes  # a digest
    runs: tuple[Run, ...] = ()


class TaskReport(Struct, frozen=True, array_like=True, gc=False):
    seen: TaskStatus
    held_s: float = 0.0  # as `Status.age_s`
    consumed: Consumed | None = None


class Steps(Struct, frozen=True, array_like=True, gc=False):
    """What an attempt's tasks on these servers have done."""

    job: str
    attempt: int
    servers: tuple[int, ...]
    reports: tuple[TaskReport, ...] = ()  # one for each; none: they are ready to be started
    loss: float = 0.0  # as in `Reported`


class Progressed(_Command, frozen=True):
    """These servers' agents have news only of their tasks. See `in_bulk`."""

    holder: int
    servers: Bitmap
    incarnations: bytes  # a digest
    steps: tuple[Steps, ...]
    held_s: float = 0.0  # adds to that of each report

    @property
    def job(self) -> str:
        """Empty if it is about several."""
        names = {each.job for each in self.steps}
        return names.pop() if len(names) == 1 else ""


class Detached(_Command, frozen=True):
    """This replica no longer hears these servers' agents, so the servers become silent."""

    replica: int
    servers: tuple[int, ...]
    after: Downtime = NO_DOWNTIME  # the outage of the scheduler that has just ended, if that is why


class RollCalled(_Command, frozen=True):
    """Every server for which its relay has not vouched has been marked silent."""


class Unintelligible(_Command, frozen=True):
    """These servers' agents connect, but say nothing that can be read or registered."""

    servers: tuple[int, ...]


class Fence(_Command, frozen=True):
    server: int
    incarnation: str  # the one that the operator saw, so that a late fence spares a newer agent
    reason: str
    silent_since_s: float = 0.0  # likewise, so that it spares a server that came back meanwhile


class SilentServer(Struct, frozen=True, array_like=True):
    """A server in one silence, as `Fence` names it."""

    server: int
    incarnation: str
    since_s: float


class FenceAll(_Command, frozen=True):
    """Fences all of them, or none if one has been heard."""

    servers: tuple[SilentServer, ...]
    reason: str


PowerGround = Literal["silent", "off", "stalled"]  # see `power_orders`


class OrderPowerOff(_Command, frozen=True):
    """A replica is about to switch a silent server off, if the limits in its settings allow."""

    server: int
    incarnation: str
    silent_since_s: float
    replica: int
    most_at_once: int
    most_an_hour: int
    ground: PowerGround = "silent"


class OrderRackOff(_Command, frozen=True):
    """Likewise for the feed of a rack, which must have just these servers."""

    servers: tuple[SilentServer, ...]
    replica: int
    most_at_once: int
    most_an_hour: int
    is_off: bool  # as its power command has just said


class ClosePowerOrder(_Command, frozen=True):
    """The power command that an order allowed has ended, or will never run."""

    server: int
    order: PowerOrder


class AbandonPowerOrder(_Command, frozen=True):
    """An operator vouches that the process which opened this order is dead, and not paused."""

    server: int
    order: PowerOrder


class PowerOffFailed(_Command, frozen=True):
    server: int
    silent_since_s: float
    why: str


class Drain(_Command, frozen=True):
    server: int
    reason: str | None  # none: undrain


class MoveJobs(_Command, frozen=True):
    """Stop the jobs on a drained server that can save a checkpoint."""

    server: int


class AddServer(_Command, frozen=True):
    server: NewServer


class SetPool(_Command, frozen=True):
    name: str
    settings: PoolSettings


class SetPods(_Command, frozen=True):
    settings: PodSettings


class RemoveServer(_Command, frozen=True):
    server: int


class SetLink(_Command, frozen=True):
    link: int | str  # a core link goes by name, since its number may move before this is applied
    gbps: float | None  # none: as built


class SetQuota(_Command, frozen=True):
    tenant: str
    accelerators: int | None


class SetBorrowLimit(_Command, frozen=True):
    tenant: str
    accelerators: int | None


class SetLoanQos(_Command, frozen=True):
    names: tuple[str, ...]


class SetPriorityLimit(_Command, frozen=True):
    tenant: str
    priority: int


class SetMembers(_Command, frozen=True):
    tenant: str
    users: tuple[str, ...]


class Reserve(_Command, frozen=True):
    reservation: NewReservation
    chosen: str | None = None  # the servers for its count; none: the log chooses, which takes long


class ChangeReservation(_Command, frozen=True):
    name: str
    change: ReservationChange
    chosen: str | None = None  # as in `Reserve`


class Unreserve(_Command, frozen=True):
    name: str


class MendReservation(_Command, frozen=True):
    """Replaces the broken servers of a reservation that asked only for so many."""

    name: str
    swaps: tuple[tuple[int, int], ...] = ()  # each broken server, and its replacement


class MakeWay(_Command, frozen=True):
    """Has a job leave servers that a reservation is about to need."""

    job: str
    attempt: int
    early_s: float = 0.0  # so long before it is due, since very many must leave


class Revoke(_Command, frozen=True):
    """What a replica found in its `revoked.toml`, or remembers, and the log lacks."""

    revoked_ms: dict[str, int]


class HandOver(_Command, frozen=True):
    to: int


class Note(_Command, frozen=True):
    """Changes nothing. It puts in the audit log what is done without the log."""

    what: str


class Once(_Command, frozen=True):
    """Wraps a change so that it takes effect once, however often its request is retried.

    Otherwise a late retry could undo what somebody did after the first try.
    """

    role: str  # answers are kept by role, so that users cannot push out those of operators
    call: bytes | None  # a digest of the request, the same for all its retries, if it has a key
    command: "Command"
    by: str = ""  # and then by person, so that a flood pushes out only its sender's
    request: str = ""  # as the audit log is to have it, if it is to


Command = (
    Bootstrap
    | ClusterPiece
    | Restored
    | TrustKeys
    | TrustMachines
    | KeptRevocations
    | Unlisted
    | KeysAtHand
    | Stored
    | Announced
    | GiveUpHistory
    | RegainHistory
    | Recounted
    | Submit
    | Cancel
    | PutOnHold
    | Release
    | Update
    | Requeue
    | SwitchTiming
    | SetStops
    | SetMaxDelay
    | SwitchTap
    | RecordTapTrial
    | SetMaxFlows
    | Decided
    | AbortGang
    | RestartHung
    | LeaveSickServer
    | LeaveSlowServer
    | LinkFound
    | LeaveLinks
    | HashAgain
    | CallOffStop
    | PartialRelease
    | Reported
    | Attached
    | Progressed
    | Detached
    | RollCalled
    | Unintelligible
    | Fence
    | FenceAll
    | OrderPowerOff
    | OrderRackOff
    | ClosePowerOrder
    | AbandonPowerOrder
    | PowerOffFailed
    | Drain
    | MoveJobs
    | AddServer
    | RemoveServer
    | SetPool
    | SetPods
    | SetLink
    | SetQuota
    | SetBorrowLimit
    | SetLoanQos
    | SetPriorityLimit
    | SetMembers
    | SetFairShare
    | SetShares
    | Reserve
    | ChangeReservation
    | Unreserve
    | MendReservation
    | MakeWay
    | Revoke
    | HandOver
    | Note
    | Once
)


class Proposal(Struct, frozen=True, array_like=True):
    ticket: int  # lets the replica that proposed it find its result
    command: Command
    waited_s: float = 0.0  # until its entry was made; see `replication.waiting`


Agreeing = Literal["all", "most", "few"]


class Entry(Struct, frozen=True, array_like=True):
    epoch: int
    position: int
    leader: int
    at_s: float  # the date, by the leader's wall clock
    proposals: tuple[Proposal, ...] = ()
    counted_s: float | None = None  # see `Leadership.uptime_s`; older entries have only a date
    other_clocks_s: tuple[float, ...] = ()  # how far ahead of `at_s` each is that disagrees
    agreeing: Agreeing = "few"  # of all replicas' clocks, those in reach that show `at_s`
    void: Void | None = None  # of the entry before this one

    @property
    def uptime_s(self) -> float:
        return self.at_s if self.counted_s is None else self.counted_s


Result = Acknowledgement | Done | Problem | None


class Refused(Exception):
    """A command is rejected. It must be raised before the command has changed anything."""

    def __init__(self, code: ProblemCode, message: str) -> None:
        super().__init__(message)
        self.problem = Problem(code, message)
