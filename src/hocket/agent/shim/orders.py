"""What an agent gives a shim: its orders, and the open files that `shim` describes."""

from typing import Any, TypedDict

from hocket.agent.shim.batch_folder import BatchOrders
from hocket.agent.shim.launch_table import LaunchEntry
from hocket.agent.shim.output_files import OutputFile
from hocket.agent.shim.taps import TapOrders

RECORD, BELL, ERRORS, CHANNEL, TABLE, TMPFS, PLANS, KEPT, LISTENER, CODE = range(10)
STEPS = TMPFS  # whose place it takes

Json = dict[str, Any]


class UnixAccount(TypedDict):
    uid: int
    gid: int
    groups: list[int]


class TaskLimits(TypedDict, total=False):
    """Those that the agent has put on the task's cgroup."""

    cores: list[int]
    holds_shim: bool  # its shim runs on those cores too, and the job cannot starve it there
    shim_priority: int  # or else its shim runs on them at this real-time priority, above the job's
    scheduling: list[int]  # then the job's own policy and priority
    threads: int  # each process is one at least
    lent_cores: list[int]  # of those, the ones that it does not hold
    spare_cores: int  # in place of `cores`: how many a CPU job gets
    gives_way: bool  # to trainings, for time on a core and for memory
    idle_weight: bool  # and its cgroup is weighed against theirs
    memory_gib: float
    server_memory_gib: float  # if it gives way: what all tasks together may use
    in_margin: bool  # it cannot run again, so CPU jobs that can are killed before it
    hidden: list[int]  # the numbers of devices that it may not open
    closed_ports: list[int]  # that it may not bind


class ContainerOrders(TypedDict):
    """The commands for a step's container; see `executor.containers`."""

    keep: list[str]
    enter: list[str]
    environment: dict[str, str]  # for `keep`


class Orders(TypedDict):
    job: str
    attempt: int
    user: str
    key: str  # of the job's submission
    slots: list[int]  # or else its seat
    command: list[str]
    wrapper: list[str]  # the part of `command` that sets the scene for whatever follows it
    workdir: str
    makes_workdir: bool  # the job named none, so it gets one on the agent's disk
    launcher: list[str]  # if any, the command starts in `/`, and enters the working folder later
    container: list[str] | None  # the runtime's command, which runs for as long as the job
    container_folder: str  # where it keeps the container's files
    step_containers: ContainerOrders | None
    cgroup: str | None
    limits: TaskLimits
    private_shm: bool
    table: str  # the launch table's id
    table_owner: str  # and its site and server
    table_file: str
    account: UnixAccount | None  # none: the shim's own
    environment: dict[str, str]
    output_files: dict[str, list[OutputFile]]  # by RANK
    processes: list[dict[str, str]]  # what each adds to the environment; none: it waits for steps
    interactive: Json | None  # a `model.spec.Interactive`
    batch: BatchOrders | None
    tap: TapOrders | None
    step_key: str  # with which its shims reach each other
    starts_steps: bool  # the job's own processes get that key too
    step_name: str  # for which they ask at its TCP port
    plan_bytes: int  # the size of each record that comes through PLANS
    kept_port: int | None  # which no job may take, since later ones need it for their steps
    log_folder: str
    record_file: str  # the record's copy on disk, for after a reboot
    stopwatch_file: str  # for its latest reading, likewise
    time_limit_s: float | None
    limit_version: int
    warning_signal: int
    grace_s: float
    output_wait_s: float  # for its output files, once it has ended well
    save_limit_s: float | None  # none: the job is not stoppable
    silent_peer_s: float  # for which a forced end waits for a silent server, before a warning
    is_lent: bool  # the job borrows, so nothing may keep it beyond its grace once it must end
    trainer: str  # the name of the program that saves, if the job gave one
    runs_once: bool  # its command runs on the first server alone
    is_guessed: bool  # its number of processes, since it gave no --process-per
    after_save: str  # the job's command of that name, if it gave one
    script_name: str  # under which its batch script was submitted, if it has one
    ticket: str  # its launch's, in hex, for a later agent
    submission: str  # likewise
    meeting: list[int] | None  # then its first server and its port there, for a later agent
    peers: list[tuple[str, int]]  # where their shims listen, by node rank, if they can be asked
    servers_text: str  # for the file that `gate.job_servers` describes
    parts_text: str  # for the file that `parts_file` describes
    node_rank: int
    awaits_peers: bool  # its processes start only once all those are there
    enter_network: list[str]  # a command that enters the network in which they are
    checkpoint: str | None  # an absolute path that a save must change
    shares_checkpoint: bool  # with the other elements of its array


def entry_of(orders: Orders, tag: int) -> LaunchEntry:
    return LaunchEntry(orders["job"], orders["attempt"], orders["slots"], tag, orders.get("cgroup"))


def owner_of(orders: Orders) -> tuple[int, int] | None:
    return (account["uid"], account["gid"]) if (account := orders["account"]) else None
