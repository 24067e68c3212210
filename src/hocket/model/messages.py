"""The agent protocol: a replica says what a server should run, and its agent says what it runs.

The connection's certificate names the server. The replica sends `Desired` when the connection opens
and whenever it changes. The agent sends `Status` once it has a `Desired`, and whenever the status
changes. Each is the whole state and not a difference, so nothing is acknowledged or resent on a
connection. A `Launch` is the order to run one *task*: a job's part on this server.
A wide job's peers, a large set's parts and a bulky spec are sent only once, as `peer_lists` and
`bulky_specs` describe.

An agent's disk may be old or empty, so nothing rests on it. Instead:

1. Each time it starts, the agent draws a random *incarnation*, finds the tasks that survive, and
   reports them, with `replaces` set to the incarnation in the last `Desired` that it saw.
2. The log registers the new incarnation only if `replaces` is still the current one, so a dead
   agent's late report cannot undo its successor. Launches that the report lists are adopted. The
   others are lost: they fail, and are never started again. But if the report names the same
   *launch table* as the last registration, it lists all that have begun, and the others may start.
3. The agent acts only on a `Desired` that has its own incarnation, and whose epoch and position are
   not below the newest that it has accepted, its *floors*. Such a message is newer than the
   registration, so a restarted agent gets its floors back from it.
4. It starts a launch that it has no `TaskStatus` for, once the launch's slots are empty. It keeps
   that status until a `Desired` that it accepts omits the launch, and its processes are gone.
5. If it has been registered, and a `Desired` that is not below its floors has another incarnation
   (the server was fenced, or a backup restored), it goes back to step 1.

After a restore, `Desired.since` asks for the ends that the agent has kept. It tells them a page at
a time, and is registered with the last. `scheduler.core.recovery.reports` has the rest.

The launches of a job of several servers are at first on *standby*. The agent does not start such a
launch, but says whether it could. `scheduler.core.attempts.standby` has the reason.

A stop for a checkpoint has two phases, on one server as on many:

1. The scheduler *proposes* it by its number, in `Launch.proposed_stop`. Each task *prepares*: its
   trainers save and park, and its wrappers are frozen. Or it *declines*. The job is unharmed so
   far, and a launch without that number calls the stop off. An answer counts only for its number.
2. Once every task has prepared, the scheduler sets `Launch.save`, which is never taken back.

So that a job does not stall without a scheduler, a shim that hears neither order within the save
limit and `PROPOSAL_SLACK_S` calls the stop off itself, and declines it. That may cross the order to
save, so `save` is carried out like any forced end: no trainer is signalled or killed until every
task is *held*, which means prepared for good.
"""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from hocket.model.detours import MOST_SIGHTINGS, Sighting, open_paths
from hocket.model.formats import AGENT_PROTOCOL, Decoder
from hocket.model.job import Outflows, Report
from hocket.model.plan import Plan
from hocket.model.resources import UNMEASURED, Machine, ServerSize
from hocket.model.spec import JobSpec, Line, Name
from hocket.model.tap import Tap
from hocket.model.topology import Link
from hocket.model.use import Consumed, UseReport

PING_EVERY_S = 2.0  # and telemetry with it
PINGS_A_FULL_REPORT = 5  # `agent.telemetry.reporting` says which jobs are measured in between
FLOWS_REPEATED_S = 600.0  # in case they were lost; changes are sent with the next ping
REPLICA_SILENT_S = 3.5  # an agent that has heard nothing for this long tries another replica
AGENT_SILENT_S = 6.0  # a replica that has heard nothing for this long closes the connection
PROPOSAL_SLACK_S = 30.0  # a proposed stop lapses this long after its save limit
ENDS_KEPT_S = 30 * 86_400.0  # by an agent, for a restore

MAX_LOG_CHUNK_BYTES = 128 * 1024
MAX_STEP_REPLY_BYTES = 128 * 1024
MAX_FROM_AGENT_BYTES = 256 * 1024
MAX_TO_AGENT_BYTES = 32 * 1024 * 1024
MAX_TASKS = 256  # in one status
MAX_RELEASED = 2000  # in one status
MAX_KEPT_ENDS = 2000  # in one status
MAX_LOOPS = 128  # in one measurement
MAX_OBJECTION_LETTERS = 512
MAX_LOST_PEERS = 64  # in one launch; if a job loses more, its shims wait for `all_held`

NOT_CHECKED_YET = "its health check has not finished yet"  # every new agent's first problem
FAILED_CHECK = "health check: "  # begins the problem of a server whose check has failed

# Above an agent's first port. They lie between those of jobs of one server and that for steps.
GANG_PORT_OFFSETS = range(300, 428)

RELEASED_ATTEMPTS = 10**12  # a job that is released after a restore has attempts above this

# Of a health check, of which only an agent's first is awaited. Or a prolog or epilog has failed.
CheckState = Literal["awaited", "failed", "hook"]
StepVerb = Literal["start", "read", "write", "signal", "end"]
Natural = Annotated[int, Meta(ge=0, le=2**62)]
LONGEST_S = 1e10
Duration = Annotated[float, Meta(ge=0, le=LONGEST_S)]
JobTime = Annotated[float, Meta(ge=0, le=1e12)]  # by `agent.shim.job_clock`
# Where an end stands among those that an agent keeps: its floors when it was told to forget the
# task, and then the task's job and attempt.
EndStamp = tuple[Natural, Natural, Line, Natural]
Objection = Annotated[str, Meta(max_length=MAX_OBJECTION_LETTERS)]  # to a stop: "cause; cure"
LoopTimes = Annotated[tuple[Annotated[float, Meta(ge=0, le=1e15)], ...], Meta(max_length=MAX_LOOPS)]


class Peer(Struct, frozen=True, array_like=True, gc=False):
    """Where a task listens. The first task's address is MASTER_ADDR."""

    server: int
    address: str
    port: int  # its agent's `first_port` plus the job's lowest slot, or its seat
    rack: int = 0
    pod: int = 0
    ipv4: str = ""  # if `address` is a name, and its agent has looked that up


class Meeting(Struct, frozen=True, array_like=True, gc=False):
    """Where a job of several servers meets."""

    server: Natural
    port: Annotated[int, Meta(ge=1, le=65_535)]
    follows: bool = False  # this task only serves the steps of a command that runs on that server


class SaveAdvice(Struct, frozen=True, array_like=True, gc=False):
    """How often an attempt should save, and how often the hardware is expected to end it."""

    every_s: int
    fault_every_s: int


class Spread(Struct, frozen=True, array_like=True, gc=False):
    """The flows between two of an attempt's servers."""

    flows: int = 1
    factor: int = 1  # to give its library; see `flow_settings`
    interfaces: str = ""  # if all servers have the same: Gloo hangs unless the counts agree


class PlacedPart(Struct, frozen=True, array_like=True, gc=False):
    """Where a part of a launch's set is."""

    index: int
    name: str
    job: str
    key: str
    attempt: int
    slots: tuple[int, ...]  # whose accelerators it may use
    peers: tuple[Peer, ...]  # only the first, unless this task's script starts steps there


class Launch(Struct, frozen=True, omit_defaults=True, gc=False):
    """One task of one attempt. The agent itself enforces the spec's time limit."""

    job: str
    attempt: int  # from 1
    node_rank: int
    key: str  # the submission's
    user: str
    spec: JobSpec
    slots: tuple[int, ...]
    peers: tuple[Peer, ...]  # by node rank, this one included
    version: int  # of the plan; it rises with each new plan, across attempts too
    plan: Plan
    stop: bool = False  # end it; if it has not started, report it as unstarted
    spines: int = 0  # that probes may tell apart; 0 where they would add nothing
    steered: bool = False  # the plan's pins are for the agent to carry out, by source ports
    save: bool = False  # give it the spec's `save_limit_s` to write a checkpoint, and end it
    flows_seen: bool = True  # false: the agent reads no sockets, and neither probes nor steers
    step_secret: bytes = b""  # of this attempt, if it has several shims or may start steps
    size: ServerSize = ServerSize()  # of this server, as its pool declares it
    spare_slots: int = 0  # the last of `slots`, which it holds only for their cores or memory
    standby: bool = False  # do not start it yet, but list it in `Status.ready` while it could be
    proposed_stop: int = 0  # the number of a stop to prepare for; never with `stop` or `save`
    gang_port: int = 0  # where a job of several servers meets, on the first
    taken_ports: tuple[int, ...] = ()  # on this server, where other such jobs may still meet
    lost_peers: tuple[int, ...] = ()  # the node ranks whose servers were fenced or rebooted
    all_held: bool = False  # it is ending, and each of its tasks is held or gone
    awaits_peers: bool = False  # its processes start once every server has started its task
    core_switches: int = 0  # as `spines`
    withdrawn: int = 0  # earlier attempts that never ran
    advice: SaveAdvice | None = None  # if it is stoppable
    spread: Spread = Spread()
    unless_begun: bool = False  # with `stop`: a task that has begun runs on
    detours: tuple[Link, ...] = ()  # bad cables, which none of its flows should cross
    first_loops_within_s: float = (
        0.0  # with no progress for so long before it loops, it has stalled
    )
    seat: int = 0  # in place of slots, if it has no accelerators; see `resources.SEATS`
    limit_version: int = 1  # of the time limit; a restore may bring back a lower one, which is void
    ungated: bool = False  # only traffic has shown its loops, so they are expected only in that
    bulky_spec: int = 0  # only on a connection: the number of the `BulkySpec` that is its spec
    borrows: bool = False  # it is a CPU job that a training may end
    ticket: bytes = b""  # sealed; the agent keeps the latest, to show it after a restore
    submission: bytes = b""  # sealed, and kept with that; what the job needs to run again
    tap: Tap | None = None
    # Those of its set that have a place, with its own. Empty while it is on standby.
    parts: tuple[PlacedPart, ...] = ()
    part_list: bytes = b""  # only on a connection: the digest of the `PartList` that has those
    evicted: bool = False  # with `stop`: it gives way, and will run again

    @property
    def places(self) -> tuple[int, ...]:
        """What no other task on its server has at the same time."""
        return self.slots or (self.seat,)

    @property
    def is_reached_from_afar(self) -> bool:
        """Whether other servers start steps in it, or its shims reach each other."""
        return len(self.peers) > 1 or bool(
            self.spec.batch and self.spec.part and self.spec.part.index
        )

    @property
    def is_beside_trainings(self) -> bool:
        """Whether it is a CPU job on a server that has accelerators."""
        return bool(self.size.slots) and not self.slots

    def open_paths(self, peer: Peer) -> tuple[int, ...]:
        """The paths to a peer that are left by the detours. Empty if they need no care."""
        here = self.peers[self.node_rank]
        ends = (here.rack, peer.rack), (here.pod, peer.pod)
        return (
            open_paths(self.detours, *ends, self.spines, self.core_switches) if self.detours else ()
        )

    def planned_paths(self) -> dict[int, tuple[int, ...]]:
        """By destination server, the plan's pins, with others in place of those that are closed."""
        here = self.peers[self.node_rank]
        pins = {pin.destination: pin.spines for pin in self.plan.pins if pin.source == here.server}
        for peer in self.peers if self.detours else ():
            if peer.server in pins and (left := self.open_paths(peer)):
                paths = pins[peer.server]
                pins[peer.server] = tuple(n if n in left else left[n % len(left)] for n in paths)
        return pins

    @property
    def earlier_runs(self) -> int:
        """After a restore nobody knows how many."""
        return self.attempt - 1 - self.withdrawn if self.attempt < RELEASED_ATTEMPTS else 1

    @property
    def must_end(self) -> bool:
        """If it has begun."""
        return self.save or (self.stop and not self.unless_begun)

    @property
    def settled_peers(self) -> Sequence[int]:
        """The node ranks where no script can go on, so that its shim need not ask them."""
        return range(len(self.peers)) if self.all_held else self.lost_peers

    @property
    def meeting(self) -> Meeting | None:
        follows = self.spec.runs_once and self.node_rank > 0
        return Meeting(self.peers[0].server, self.gang_port, follows) if self.gang_port else None

    @property
    def master_port(self) -> int:
        return self.gang_port or self.peers[0].port

    @property
    def accelerators(self) -> tuple[int, ...]:
        """The slots whose accelerators it may use."""
        return self.slots[: len(self.slots) - self.spare_slots]


class Desired(Struct, frozen=True, tag=True, gc=False):
    """All that a server should run. Any other task is an orphan, to be stopped unless spared."""

    epoch: int
    position: int
    server: int
    incarnation: str  # empty until an agent has registered
    launches: tuple[Launch, ...] = ()
    spared: tuple[str, ...] = ()  # jobs whose tasks are to be left alone, and to stay listed
    accelerators: int = 0  # that the cluster file gives a server, for its health check
    since: EndStamp | None = None  # after a restore, it wants the ends that were kept from here on
    first_job: int = 0  # and the submissions of the jobs from this number on
    noted_hook: str = ""  # the `Status.problem` of a failed hook, for which it has been drained


class PeerList(Struct, frozen=True, tag=True, gc=False):
    """The peers of a wide job, for the launches that follow on this connection."""

    job: str
    attempt: int
    packed: bytes


class PartList(Struct, frozen=True, tag=True, gc=False):
    """The parts of a large set, likewise."""

    digest: bytes
    packed: bytes


class BulkySpec(Struct, frozen=True, tag=True, gc=False):
    """A large spec, for the launches that follow on this connection."""

    number: int
    spec: JobSpec
    submission: bytes = b""  # as in `Launch`


class Pong(Struct, frozen=True, tag=True):
    sent_s: float  # the ping's, unchanged
    now_s: float  # the replica's Unix time
    epoch: int


class Homeless(Struct, frozen=True, tag=True):
    """From a relay that has no replica for this agent yet, in place of a pong. It needs no pass.

    A *scout* is to try its other doors, and to send `DoorFound` if one opens.
    """

    is_scout: bool = False


class DoorFound(Struct, frozen=True, tag=True):
    pass


class RelayPass(Struct, frozen=True, tag=True):
    """A replica's word that it admitted this relay at that time. See `site.relay_passes`."""

    at_s: int
    certificate: bytes  # the replica's
    signature: bytes


class NewEpoch(Struct, frozen=True, tag=True):
    """Announces a new leader, far more cheaply than a `Desired`.

    Only a registered agent heeds it.
    """

    epoch: int


class ReadLog(Struct, frozen=True, tag=True):
    request: int
    job: str
    attempt: int
    offset: int  # negative: that many bytes before the end
    limit_bytes: int
    rank: int | None = None  # of one of the task's several processes; none: all of them
    user: str = ""  # with the key, whose log it must be, since another site used the same numbers
    key: str = ""  # of the job's submission; empty only to see whether the agent answers
    submitted_s: float | None = None  # of a job that may have run there, for a log with no mark


class AskStep(Struct, frozen=True, tag=True):
    """A request about a step, for the task's shim. See `steps`."""

    request: int
    job: str
    attempt: int
    user: str
    key: str  # of the job's submission
    verb: StepVerb
    step: str
    body: bytes  # in JSON


class CheckRack(Struct, frozen=True, tag=True):
    """Probe whether a spine, and a core, lie between the agent's server and this other one."""

    server: int
    address: str


class Gap(Struct, frozen=True, array_like=True, gc=False):
    """A time without an answer from another server's kernel."""

    peer: Natural | None  # its node rank; none: that of every replica and relay
    since_s: JobTime  # the last answer
    until_s: JobTime  # the last probe that had none

    def overlaps(self, since_s: float, until_s: float) -> bool:
        return self.since_s < until_s and since_s <= self.until_s


class Exit(Struct, frozen=True, omit_defaults=True):
    """Proof that every process of a task is gone, children included."""

    cause: Literal[
        "exited",  # by itself, or because its launch said to stop
        "time_limit",
        "spawn_failed",
        "unstarted",  # told to stop before it was started, or handed back by its agent
        "lost",  # gone, and nothing says how
    ]
    code: Annotated[int, Meta(ge=0, le=255)] | None = None  # 128 + N for signal N
    detail: Line = ""
    rank: Natural | None = None  # of the first process to fail, unless it had been told to end
    failed_s: JobTime = 0.0  # when that or its time limit came; for a script, its step's failure
    also_failed: Annotated[tuple[Natural, ...], Meta(max_length=8)] = ()  # ranks, just after that
    # If a step's failure made its script fail: for how long that step had printed nothing.
    quiet_s: Annotated[float, Meta(ge=0, le=1e10)] | None = None
    # What its server saw of the hardware, for `scheduler.core.attempts.cuts`.
    gaps: Annotated[tuple[Gap, ...], Meta(max_length=16)] = ()
    pause: Gap | None = None  # the latest time in which both its shim and its agent stood still
    losses: Gap | None = None  # a link above it dropped packets, and its own traffic had slowed
    # By node rank, when the shims of its neighbours were last there.
    last_seen: Annotated[tuple[tuple[Natural, JobTime], ...], Meta(max_length=8)] = ()
    began_s: JobTime = 0.0  # beside those: when its own shim began
    # If any process of it was killed for lack of memory: its limit, or 0 if the server ran out.
    out_of_memory_gib: Annotated[float, Meta(ge=0, le=1e9)] | None = None
    worker_signalled: bool = False  # it was tapped, and its launcher told of a death by a signal
    crowded: bool = False  # it is unstarted, since trainings there have its memory or its port
    requeue: bool = False  # a batch job asked to run again, by `scontrol requeue`
    signalled: Line = ""  # a signal to end, from a person, after which it exited with 0
    cut_short: (
        Literal[  # why its work may have ended against the job's will, whatever its code
            "told",  # it was still at work when it was told to end, or its server was shut down
            "step_refused",  # the job could not start a step, because it was ending
            "step_lost",  # a step of the job's was lost, on the server of node rank `lost_peer`
        ]
        | None
    ) = None
    lost_peer: Natural = 0
    ended_by: Natural | None = (
        None  # the node rank whose shim told it to end, for a cause of its own
    )
    left_steps: bool = False  # the job had started steps, and had not seen them all end
    lost_output: Line = ""  # why some of what it printed is not in its log or its output file
    warning: Objection = ""  # as in `TaskStatus`
    traps: Line = ""  # which ran as it was ended, what they started, and their code
    saved_anyway: bool = False  # no save was due, but its trainers made one through the library
    short_log: bool = False  # the end of its log may be missing
    unhealthy: bool = False  # it did not end well, and a GPU was gone or the health check failed
    # If it has a time limit: how long it had run when it reached that, or was told to save.
    ran_s: Annotated[float, Meta(ge=0, le=1e10)] | None = None
    # The rest is set only if it was told to save before it had ended.
    save: (
        Literal[
            "in_time",  # its training processes exited cleanly
            "failed",  # one of them did not
            "no_trainer",  # it had none here, but only a script that ran steps
            "too_late",  # it was killed at its limit
        ]
        | None
    ) = None
    checkpoint_changed: bool = False  # the spec's `checkpoint` was written meanwhile
    may_be_partial: bool = False  # though `in_time`, for the reason in `fault`
    fault: Line = ""  # what went wrong with the save
    output: Annotated[str, Meta(max_length=1024)] = ""  # its last lines, if something did

    @property
    def is_success(self) -> bool:
        """Whether it left well. Only the scheduler's `verdicts` say if its job's work is done."""
        return (self.cause, self.code, self.save) == ("exited", 0, None)


class TaskStatus(Struct, frozen=True, omit_defaults=True, gc=False):
    job: Name
    attempt: Natural
    exit: Exit | None = None  # none: it has started, and some process may still be alive
    stalled_s: Annotated[float, Meta(ge=0, le=1e10)] = 0.0  # so long with no loop; 0: not stalled
    looped: bool = False  # it has looped often enough to be expected to go on
    held: bool = False  # it is ending for good, and its wrappers are frozen
    answered_stop: Natural = 0  # the `proposed_stop` that it has prepared for, or declined
    declined: Objection = ""  # why it declined that stop; empty: it has prepared
    objection: Objection | None = None  # why it would decline a stop now; none: it has not said
    warning: Objection | None = None  # what may be a mistake, as "cause; cure"; none: not said
    save_stall_s: Annotated[float, Meta(ge=0, le=1e6)] = 0.0  # for each save; 0: not measured
    expected_run_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # by its trainer; 0: not said
    saved_run_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # of a borrower's run, in a checkpoint
    limit_version: Natural = 0  # of the time limit that its shim has taken, unless it is the first
    ran_s: Duration | None = None  # from its start until now, or its end; none: not measured
    starting: bool = False  # it is listed for a registration, and may be yet to begin
    ended_ago_s: Duration = 0.0  # 0 while it runs
    ended_unseen: bool = False  # those two go by its last sign of life, as after a power cut
    ungated: bool = False  # only its traffic shows that it has looped
    success: Exit | None = None  # it has ended so, but holds its slots until a health check ends
    unconfirmed: bool = False  # of a kept end: the log may have taken the task for lost instead
    ticket: bytes = b""  # until its agent is registered, if the log may lack it


class Status(Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    incarnation: Name
    replaces: Line
    address: Name  # where the other tasks of a job reach this server
    first_port: Annotated[int, Meta(ge=1, le=65_000)]  # one port for each slot, from this one up
    tasks: Annotated[tuple[TaskStatus, ...], Meta(max_length=MAX_TASKS)] = ()
    launch_table: Line = ""  # its id; empty if the agent has none
    problem: Line = ""  # why the server should get no new jobs
    sick: bool = False  # its health check has failed twice in a row, so its jobs should leave
    incomplete: bool = False  # tasks may be missing, so this status must not be registered
    # Until it is registered: the released jobs that it has begun, which a backup may not know of.
    released: Annotated[tuple[TaskStatus, ...], Meta(max_length=MAX_RELEASED)] = ()
    untold_attempt: Natural = 0  # the highest of those for which that has no room
    machine: Machine = UNMEASURED  # likewise only until then
    ready: Annotated[tuple[TaskStatus, ...], Meta(max_length=MAX_TASKS)] = ()  # of those on standby
    # Until it is registered: the answer to `Desired.since`, and where the next page begins.
    # Each of the submissions comes after a ticket of its job.
    since: EndStamp | None = None
    ended: Annotated[tuple[TaskStatus, ...], Meta(max_length=MAX_KEPT_ENDS)] = ()
    submissions: Annotated[tuple[tuple[bytes, bytes], ...], Meta(max_length=MAX_TASKS)] = ()
    next_page: EndStamp | None = None
    # The totals of the tasks that have ended, by job and attempt.
    consumed: Annotated[tuple[tuple[Name, Natural, Consumed], ...], Meta(max_length=MAX_TASKS)] = ()
    check: CheckState | None = None  # if that is its `problem`
    age_s: Duration = 0.0  # for so long a relay and a replica have held it; see `held_for`
    refused: tuple[Name, Natural] | None = None  # the attempt whose failed hook is its `problem`

    def held_for(self, seconds: float) -> "Status":
        """Its tasks' times are as of when the agent sent it, so whoever keeps it says how long."""
        return replace(self, age_s=min(self.age_s + seconds, LONGEST_S))


class Ping(Struct, frozen=True, tag=True):
    sent_s: float
    clock_error_ms: Annotated[float, Meta(ge=-1e15, le=1e15)] | None = None  # how far it is ahead


class Measurement(Struct, frozen=True, array_like=True, gc=False):
    """One server's loops of a job since its last measurement. Every server sends these."""

    job: Name
    attempt: Natural
    version: Natural
    report: Report
    last_burst_s: Annotated[float, Meta(ge=0, le=1e12)]  # the Unix time when the last burst began
    node_rank: Natural = 0  # filled in by the replica, which knows the server
    first_loop: Natural = 0  # the gate's number for it
    compute_ms: LoopTimes = ()  # loop by loop from that one, if the job has a gate
    burst_ms: LoopTimes = ()
    tapped: bool = False  # its bursts were found in its transfers, and no gate marked them

    @property
    def last_loop(self) -> int:
        return max(0, self.first_loop + len(self.burst_ms) - 1)

    def without_single_loops(self) -> "Measurement":
        return replace(self, compute_ms=(), burst_ms=())


class Telemetry(Struct, frozen=True, tag=True):
    measurements: Annotated[tuple[Measurement, ...], Meta(max_length=MAX_TASKS)]


class Flows(Struct, frozen=True, tag=True, gc=False):
    job: Name
    attempt: Natural
    outflows: Outflows


class Uses(Struct, frozen=True, tag=True, gc=False):
    reports: Annotated[tuple[UseReport, ...], Meta(max_length=MAX_TASKS)]


class LinksChecked(Struct, frozen=True, tag=True):
    """Sent only if the check showed something."""

    number: Natural  # one more than that of the check before
    sightings: Annotated[tuple[Sighting, ...], Meta(max_length=MOST_SIGHTINGS)]


class OtherTraffic(Struct, frozen=True, tag=True, gc=False):
    """The most that the server has lately carried beside its jobs' flows. Unsent while little."""

    sent_gbps: Annotated[float, Meta(ge=0, le=1e15)]
    received_gbps: Annotated[float, Meta(ge=0, le=1e15)]


class RackChecked(Struct, frozen=True, tag=True):
    server: Natural  # the other one
    crosses_spine: bool | None  # none: the probe was not answered
    crosses_core: bool | None = None  # likewise


class LogChunk(Struct, frozen=True, tag=True):
    """Part of what a task's processes wrote."""

    request: Natural
    offset: Natural  # of `data`; past the one asked for if older output has been dropped
    data: Annotated[bytes, Meta(max_length=MAX_LOG_CHUNK_BYTES)]
    size_bytes: Natural  # the offset of the log's end
    missing: bool = False  # the server has no such log, not even an empty one
    unsealed: bool = False  # nothing shows that the log has its end


class StepReply(Struct, frozen=True, tag=True):
    request: Natural
    line: Annotated[bytes, Meta(max_length=MAX_STEP_REPLY_BYTES)]  # for `steps.decode_reply`


ToAgent = (
    Desired
    | PeerList
    | PartList
    | BulkySpec
    | Pong
    | Homeless
    | NewEpoch
    | RelayPass
    | ReadLog
    | AskStep
    | CheckRack
)
FromAgent = (
    Status
    | Ping
    | DoorFound
    | Telemetry
    | Flows
    | Uses
    | LinksChecked
    | OtherTraffic
    | RackChecked
    | LogChunk
    | StepReply
)

TO_AGENT = Decoder[ToAgent](AGENT_PROTOCOL, "the replica's message", ToAgent)
FROM_AGENT = Decoder[FromAgent](AGENT_PROTOCOL, "the agent's message", FromAgent)
