"""The outside records that the checkers judge, one JSON object a line.

    clients.jsonl       what clients sent and got
    challenges.jsonl    single tries at single replicas, most of which must be refused
    settings.jsonl      what operators set, and what they were then shown
    steps.jsonl         the steps that clients started, and what came of each
    usage.jsonl         what fair share was shown to have charged each tenant
    faults.jsonl        what was done to the cluster, and what had to hold meanwhile
    power.jsonl         what the power command switched off
    processes-N.jsonl   what the jobs' processes on server N wrote about themselves
    stepped.jsonl       what the processes of steps wrote about themselves
    asides.jsonl        what trainings' scripts ran after their trainers, or beside them
    audit-N.jsonl       what the agent of server N accepted and rejected
    census-NAME.jsonl   which processes existed as that agent accepted an order to save
    origin-N            on separate machines, the Unix time at which N's monotonic clock was 0

None of them is on a disk that is faulted. Every moment is on the monotonic clock, which no clock
step moves.
"""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct, field

from hocket.agent.core.events import AuditedLaunch
from hocket.model.api import Hold, JobState, JobStop
from hocket.model.job import Profile
from hocket.model.plan import Turns
from hocket.model.spec import DEFAULT_TENANT

SAVE_LIMIT_S = 8.0  # of every stoppable job
TRAINING_GRACE_S = 2.0
SLOTS = 4  # of a server in the default pool
CORES = 32  # of a shared site's server

DependencyKind = Literal["afterok", "afternotok", "afterany"]
Wrapper = Literal["&&", ";", "python"]  # what joins a script's commands, or a program that does


class Record(Struct, frozen=True, tag=True, omit_defaults=True):
    pass


class Training(Struct, frozen=True, omit_defaults=True):
    """A script that trains and publishes. With `srun` and `;`, it evaluates in between."""

    until: str  # a file among the records: once it is there, the training is finished
    wrapper: Wrapper = "&&"
    follows: bool = False  # when one trainer is signalled, the others save and leave too
    traps: bool = False  # on its signal, the script exits with 0
    keeps: bool = False  # it gives `--after-save`, without which a trap declines its stops
    monitor: bool = False  # the script starts a process with `&`, which ignores its signals
    leftover: Literal["daemon", "hopping", "paused"] = "daemon"  # the kind of a trainer's orphan
    limit_s: float | None = None
    requeues: bool = False  # at that time limit
    parks: bool = False  # its trainers, two at most, save through `hocket.gate.stops`
    # Why its last server must decline each stop: the save fails, the trainer objects, or a subshell
    # reads its output.
    declines: Literal["save", "objection", "reader"] | None = None


class Order(Struct, frozen=True, omit_defaults=True):
    """What a client asks for, and what the job's processes then do."""

    life_s: float = 0.0
    servers: int = 1
    processes: int = 1  # on each server
    loop_ms: float = 200.0
    priority: int = 0
    tenant: str = DEFAULT_TENANT
    restarts: int = 0
    restart_if_hung: bool = False
    stoppable: bool = False  # on its signal it takes `save_s`, and then exits with 0
    save_s: float = 0.0
    deaf: bool = False  # it is stoppable, but loops on
    names_checkpoint: bool = False  # a path, which a save writes
    save_fault: Literal["crash", "nothing"] | None = None  # its last rank exits with 1; none writes
    failures: int = 0  # this many attempts end with code 1
    orphan: bool = False  # it leaves behind a child that ignores the warning signal
    unmarked: bool = False  # it changes the limit by which an agent without cgroups knows it
    uneven: bool = False  # its first rank ends at once, and well
    changed: bool = False  # it is sent under a key that has already made another job
    claims: Profile | None = None  # it declares this, in place of the truth
    tapped: bool = False  # it has no gate, and writes to a tap
    mute: bool = False  # it never reports its real loops
    elements: int = 0  # it is an array of so many
    at_once: int = 0  # an array's limit
    after: tuple[tuple[DependencyKind, str], ...] = ()  # each with a job's id
    hold: bool = False
    time_limit_s: float | None = None  # it takes the warning as a failure, and exits with 1
    least_servers: int = 0  # it has a range of sizes, up to `servers`
    resizable: bool = False
    pool: str | None = None
    reservation: str | None = None
    exclude: tuple[int, ...] = ()
    srun: bool = False  # it is a batch script, whose steps are its processes
    training: Training | None = None  # in place of `life_s`
    cores: int = 0  # on each server, in place of accelerators
    borrow: bool = False  # if it is stoppable too, its grace is the save limit
    parts: int = 0  # it is one of a set of so many like jobs
    fail_apart: bool = False


class Seen(Struct, frozen=True, omit_defaults=True):
    """A job as an answer showed it. Only a status shows the version and what follows it."""

    state: JobState
    attempt: int = 1
    cancelled: bool = False
    reason: str = ""
    hung: bool = False
    version: int | None = None
    turns: Turns | None = None
    profile: Profile | None = None
    servers: tuple[int, ...] = ()
    stops: tuple[JobStop, ...] = ()
    elements: dict[JobState, int] | None = None  # of an array
    holds: tuple[Hold, ...] = ()
    time_limit_s: float | None = None
    accelerator_s: float = 0.0  # charged for the attempts that have ended
    core_s: float = 0.0  # likewise
    is_measured: bool = False  # that charge is not shown as only the least
    lasted_s: float | None = None  # by its dates, from its last start until its end


Verb = Literal[
    "submit",
    "status",
    "find",
    "cancel",
    "hold",
    "release",
    "update",
    "switch",
    "cluster",
    "requeue",
]


class Call(Record, frozen=True):
    verb: Verb
    key: str
    sent_s: float
    answered_s: float
    outcome: Literal["done", "refused", "unknown"] = "done"
    code: str = ""  # of a refusal
    within_s: float = 10.0  # the time that the client was given
    replica: int | None = None  # none: the client chose
    order: Order | None = None
    job: str = ""
    duplicate: bool = False
    spare_slots: int = 0
    seen: Seen | None = None
    position: int = 0  # of the log, in a view of the cluster
    epoch: int = 0  # likewise
    time_limit_s: float | None = None  # that an update asked for
    may_repeat: bool = False
    notice: str = ""


ChallengeKind = Literal[
    "read",
    "change",  # one that takes a read and then a write, and leaves all as it was
    "fence",  # of a server whose agent is up, and which no fault has struck
    "expired key",  # a submission under a key whose job is forgotten
    "trespass",  # a user asks for what is another's, or an operator's
    "revoked",  # a user whose certificate was revoked asks for anything
]


class Challenge(Record, frozen=True):
    """One try at one replica, by a caller who outwaits it."""

    kind: ChallengeKind
    request: str
    replica: int
    sent_s: float
    answered_s: float
    code: str = "done"  # or that of the problem


# A server's are 0 or 1.
SettingKind = Literal["drained", "revoked", "reserved", "quota", "borrow limit"]


class Setting(Record, frozen=True):
    """An operator's change with all its retries, or a look at the result."""

    kind: SettingKind
    owner: int | str  # a server or a tenant
    value: float
    sent_s: float
    answered_s: float
    outcome: Literal["done", "refused", "unknown", "shown"] = "done"


class Started(Record, frozen=True):
    process: str
    at_s: float
    key: str
    job: str
    attempt: int
    rank: int
    server: int
    servers: tuple[int, ...]
    slots: tuple[int, ...]
    pid: int = 0
    changed: bool = False
    occupied: tuple[int, ...] = ()  # its slots whose locks another process still held
    survivors: tuple[int, ...] = ()  # earlier attempts whose locks were still held


class Looped(Record, frozen=True):
    process: str
    at_s: float  # when it came to the gate
    version: int
    turns: Turns | None = None
    turn_ms: float | None = None  # the turn that it took, if any, on its server's wall clock
    hold_ms: float = 0.0


class Lingered(Record, frozen=True):
    """A sign of life from a process's orphan."""

    process: str
    at_s: float


class Signalled(Record, frozen=True):
    """A process of a stoppable job got its signal."""

    process: str
    at_s: float


class Saved(Record, frozen=True):
    """A process of a stoppable job wrote its part of a checkpoint."""

    process: str
    at_s: float


class Unparked(Record, frozen=True):
    """A trainer goes on, after a stop for which it had saved or tried to."""

    process: str
    at_s: float
    since_s: float


class Finished(Record, frozen=True):
    """A trainer has done its last step."""

    process: str
    at_s: float


class Aside(Record, frozen=True):
    """A command of a training's script has run, or its monitor still lives."""

    what: Literal["evaluated", "published", "monitored", "kept"]
    at_s: float
    key: str
    attempt: int
    server: int
    slots: tuple[int, ...]


class Exited(Record, frozen=True):
    process: str
    at_s: float
    code: int  # over 128 if it was told to stop


class Census(Record, frozen=True):
    """The kernel's process ids, once an agent had accepted an order to save, and before it acted.

    A process is among them until its shim has collected its exit code.
    """

    job: str
    attempt: int
    pids: frozenset[int]


class Exec(Record, frozen=True):
    """A step as its client saw it, from before its start until its last event."""

    name: str
    key: str
    sent_s: float
    ended_s: float
    outcome: Literal["ended", "refused", "unknown", "lost"]
    code: int | None = None
    stdout: tuple[int, int] = (0, 0)  # how many bytes, and their CRC
    stderr: tuple[int, int] = (0, 0)


class Stepped(Record, frozen=True):
    """A sign of life from a step's process, or from its orphan."""

    name: str
    at_s: float
    what: Literal["started", "echoed", "exited", "lingered"]
    key: str
    attempt: int
    server: int
    slots: tuple[int, ...]
    echoed_bytes: int = 0


class Charged(Record, frozen=True):
    """What fair share has charged a tenant in all pools, as one answer showed it."""

    tenant: str
    sent_s: float
    answered_s: float
    accelerator_s: float
    held: int = 0
    on: bool = True
    of_cores: bool = False  # for its CPU jobs, in place of accelerators
    usage_s: float = 0.0  # as `hocket usage` showed it just afterwards
    booked_s: float = 0.0  # the part of that for attempts that have ended
    late_s: float = 0.0  # and the part of that which was told after its job had finished


class Fenced(Record, frozen=True):
    """An operator is about to fence a server."""

    server: int
    at_s: float


class SwitchedOff(Record, frozen=True):
    """The power command is about to kill all that runs on a server."""

    server: int
    at_s: float
    silent_s: float  # for which the settings say that it must have been silent


class Heard(Record, frozen=True):
    """What the site's `finished_job_command` was given, in a run that succeeded."""

    job: str
    state: JobState


class Verdict(Struct, frozen=True):
    """A line of an agent's audit file."""

    server: int
    at_s: float = field(name="monotonic_s")
    verdict: Literal["accept", "reject"]
    incarnation: str
    epoch: int
    position: int | None
    launches: tuple[AuditedLaunch, ...] = ()
    why: str = ""


FaultKind = Literal[
    "kill",
    "pause",
    "stutter",
    "partition",
    "old disk",
    "empty disk",
    "full disk",
    "damaged disk",
    "read-only disk",
    "hung disk",
    "full store",
    "clock step",
    "replay",
    "no telemetry",
    "power cut",
    "shutdown",
    "kill job",
    "pause job",
    "hostile user",
    "broken power command",
    "failed hook",
    "twin",
]


class Fault(Record, frozen=True):
    kind: FaultKind
    began_s: float
    ended_s: float
    servers: tuple[int, ...] = ()
    replicas: tuple[int, ...] = ()
    detail: str = ""
    key: str = ""  # of the job that was killed or paused


WindowKind = Literal[
    "no quorum",  # no intact majority of the store can meet
    "tolerable",  # something is broken, but there is a quorum and there are free slots
    "failover",  # it begins when the leader is lost
    "full store",  # etcd refuses every write, and nothing else is wrong
    "one leader",  # nothing is wrong but a hostile user, who must not bring about an election
    "no power-offs",  # the limits of automatic fencing forbid any
    "dead server",  # from a server's death until its job loops again
    "stops",  # stoppable jobs may be told to save
    "eviction",  # nothing is wrong, and a job that excludes servers may use only borrowers'
    "calm",  # no job of several servers arrives, leaves or is switched
    "storm",  # some gangs that take turns with each other stay throughout
    "lied to",  # gangs stay throughout, and some of them lie about their loops
    "no election",  # nothing is wrong with the leader
    "forgettable",  # a restore or a recovery at its end may take back what was acknowledged in it
    "ending",  # all is healed, the jobs have had time to end, and each is asked for once more
]


class Window(Record, frozen=True):
    kind: WindowKind
    began_s: float
    ended_s: float


class Episode(Record, frozen=True):
    """Some faults, their healing, and the wait until every node is back."""

    name: str
    began_s: float
    healed_s: float
    recovered_s: float
    ailing: str = ""  # what was still not back when the wait ended
    crashed: tuple[str, ...] = ()  # nodes that ended though no fault ended them
    missed: str = ""  # the step at which the intended situation did not arise


class Setup(Record, frozen=True):
    rack_of: tuple[int, ...]
    slack_s: float = 0.0  # how far apart the clocks of separate machines may be
    fencing: bool = False  # the replicas have a power command, and nobody fences by hand
    pool_of: tuple[str | None, ...] = ()  # by server; none, or no entry, for the default pool
    announces: bool = False  # the replicas have a `finished_job_command`


class RecordFile:
    """A file of records, to which any number of threads may append."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def append(self, record: Record) -> None:
        """A kill can cut a write short, so a tab marks where each record begins."""
        with self._path.open("ab", buffering=0) as file:
            file.write(b"\t%b\n" % msgspec.json.encode(record))
