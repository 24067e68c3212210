"""What a user submits, with the bounds that every part of Hocket may rely on."""

import posixpath
import secrets
import time
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, ValidationError, convert
from msgspec.structs import replace

from hocket.model import file_patterns, parallelism, patterns
from hocket.model.arrays import parse_array
from hocket.model.batch import MOST_SHORT_LETTERS, UNSHOWN_SCRIPT, Batch, WarningSignal, check_size
from hocket.model.containers import FOLDER, MOUNTS, ContainerOptions
from hocket.model.dependencies import MOST_DEPENDENCY_LETTERS, parse_dependencies
from hocket.model.errors import HocketError
from hocket.model.flow_settings import MOST_FLOWS
from hocket.model.job import Pattern, Profile
from hocket.model.launchers import find_launchers
from hocket.model.mesh import Mesh, mesh_of
from hocket.model.parts import Part

_NAME = r"^[A-Za-z0-9_][A-Za-z0-9_.@:+=-]*$(?!\n)"
_TEXT = r"^[^\x00]*$"
_LINE = r"^[^\x00-\x1f\x7f]*$(?!\n)"
_VARIABLE = r"^[^\x00=]+$"
_IMAGE = r"^([A-Za-z0-9][A-Za-z0-9_.@:+=/-]*|/[^\x00-\x1f\x7f]*)$(?!\n)"
_PROGRAM = r"^[^\x00-\x1f\x7f/]+$(?!\n)"
_IN_WORDS = {
    _PROGRAM: "the file name of a program or a script, without its folder, such as train.py",
    _IMAGE: "the name of an image, in letters, digits and _.@:+=/-, or its absolute path",
    MOUNTS: 'mounts such as /a:/b,/c:/d:ro, whose paths have none of :,\\"',
    FOLDER: "an absolute path",
    _NAME: "letters, digits and _.@:+=-",
    _TEXT: "text without a NUL",
    _LINE: "one line of text",
    _VARIABLE: "the name of a variable",
}
_BOUND = patterns.lazy(r"`(?:int|float)` ([<>]=?)")
_BOUNDS = {">=": "at least", ">": "more than", "<=": "at most", "<": "less than"}

Name = Annotated[str, Meta(pattern=_NAME, max_length=128)]
Text = Annotated[str, Meta(pattern=_TEXT, max_length=32_768)]
LongText = Annotated[str, Meta(pattern=_TEXT, max_length=131_072)]  # Linux's bound on a variable
Line = Annotated[str, Meta(pattern=_LINE, max_length=256)]
FilePath = Annotated[str, Meta(pattern=_LINE, min_length=1, max_length=1024)]
Variable = Annotated[str, Meta(pattern=_VARIABLE, max_length=256)]
Hostlist = Annotated[str, Meta(pattern=_LINE, min_length=1, max_length=4096)]
Image = Annotated[str, Meta(pattern=_IMAGE, max_length=512)]
Program = Annotated[str, Meta(pattern=_PROGRAM, max_length=255)]
Count = Annotated[int, Meta(ge=1, le=1_000_000)]

AbandonedAfter = Annotated[float, Meta(ge=1, le=3600)]

ProcessPer = Literal["auto", "accelerator", "server", "job"]

DEFAULT_TENANT = "default"  # for a member of some tenants, it stands for their usual one
MOST_PRIORITY = 1000
MOST_VARIABLES = 8192
ABANDONED_AFTER_S = 120.0
LONGEST_LIMIT_S = 366 * 86_400.0

Priority = Annotated[int, Meta(ge=-MOST_PRIORITY, le=MOST_PRIORITY)]
TimeLimit = Annotated[float, Meta(ge=0.1, le=LONGEST_LIMIT_S)]

_PROFILE_BOUNDS = {
    "iteration_ms": (1.0, 3_600_000.0),
    "comm_fraction": (0.0, 1.0),
    "gbps": (0.0, 1_000_000.0),
    "jitter": (0.0, 1.0),
}
_LONGEST_PATH = 4096
_SPLITS_A_MOUNT = patterns.lazy(r'[:,\\"\x00-\x1f]')  # in an option of a container runtime
_DATED_KEY = patterns.lazy(r"([0-9]{13})\.")
_KEY_WITH_RESTORE = patterns.lazy(r"[0-9]{13}\.[0-9a-f]{16}\.r([0-9]{1,18})")


class Window(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """The size of a terminal."""

    rows: Annotated[int, Meta(ge=0, le=65_535)]
    columns: Annotated[int, Meta(ge=0, le=65_535)]


class Interactive(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """The job's command runs once, as a step, with its input and output at a client."""

    terminal: Window | None = None  # none: it gets pipes
    abandoned_after_s: AbandonedAfter = ABANDONED_AFTER_S  # with no word from a client, it ends


class JobSpec(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """A job. To stop it, Hocket sends `warning_signal`, and SIGKILL `grace_s` later."""

    command: Annotated[tuple[Text, ...], Meta(min_length=1, max_length=1024)]
    # None at all, up to one server's worth, or a whole number of servers.
    accelerators: Annotated[int, Meta(ge=0, le=1_000_000)] = 1
    name: Line = ""
    process_per: ProcessPer = "auto"  # a server if the command is a launcher, else an accelerator
    env: Annotated[dict[Variable, Text], Meta(max_length=512)] = {}  # set on purpose, and shown
    workdir: Text | None = None  # none: the caller's, by `Client.submit`; empty: a new folder
    pattern: Pattern | None = None  # short for a simple `mesh`
    stages: Count = 1  # the rows of a grid
    declared: Profile | None = None
    timing: bool = True
    priority: Priority = 0
    tenant: Name = DEFAULT_TENANT
    time_limit_s: TimeLimit | None = None  # of each attempt
    # Restarts let a job outlive a crash or a lost server. No gain was measured. There are none by
    # default, since running a command again may do harm. Allow some if it can safely begin again.
    # They have no journal entry of their own.
    restarts: Annotated[int, Meta(ge=0, le=100)] = 0  # further attempts after a failure
    # With this a frozen job looped again after 62 to 72 s, and did not hold its servers idle. It is
    # off because a first long pause looks like a hang, and a wrong restart loses work. Turn it on
    # if the job resumes from checkpoints, and `hung_after_s` is above its longest pause. See
    # journal/telling-a-hang-from-silence.md.
    restart_if_hung: bool = False  # a hang counts as a failure, and is not just reported
    hung_after_s: Annotated[float, Meta(ge=1, le=366 * 86_400)] = 40.0  # with no loop, at least
    warning_signal: WarningSignal = "SIGTERM"
    grace_s: Annotated[float, Meta(ge=0, le=3600)] = 10.0
    recipe: Name | None = None  # shared by jobs that run alike; none: judged from the command
    # Stops raised goodput from 92.9% to 94.3% on 36 simulated sites. This is off because a job that
    # cannot save would lose its work. Turn it on, with `checkpoint`, if the job saves on its signal
    # and resumes. See journal/results-with-meshes.md and journal/stopping-a-job.md.
    stoppable: bool = False  # on `warning_signal` it saves and exits, so Hocket may move it
    save_limit_s: Annotated[float, Meta(ge=0, le=3600)] = 300.0  # how long that may take
    checkpoint: FilePath | None = None  # a file or folder that every save must change
    trainer: Program | None = None  # the program that gets the signal; none: Hocket finds it
    # With this a training may outlast its time limit. No gain was measured. It is off because a
    # limit usually means that the job is to end. Turn it on for a long run that saves to its
    # `checkpoint`. It has no journal entry of its own; journal/stopping-a-job.md is about the stop.
    requeue_at_limit: bool = False  # at its time limit it saves, and is queued with a new limit
    mesh: Line | None = None  # its parallelism, such as "tp=8,pp=4,dp=2"; none: it is learned
    pool: Name | None = None  # none: the default pool
    exclude: Hostlist | None = None  # servers on which it must never run, as in "gpu[01-03],gpu07"
    output: FilePath | None = None  # a file that gets a copy of its output, such as logs/%j.out
    error: FilePath | None = None  # another, for its standard error
    array: Annotated[str, Meta(max_length=1024)] | None = None  # such as "0-99:2,200%10"
    # Such as "afterok:12:13_4".
    dependency: Annotated[str, Meta(max_length=MOST_DEPENDENCY_LETTERS)] | None = None
    hold: bool = False  # it is submitted on hold, and waits for its user to release it
    interactive: Interactive | None = None  # none: its output goes to its log
    cores: Count | None = None  # on each of its servers; none: its accelerators' share, or one
    memory_gib: Annotated[float, Meta(ge=1 / 64, le=1e6)] | None = None  # likewise
    image: Image | None = None  # it runs in a container of this, by the site's runtime
    container: ContainerOptions | None = None  # with an image
    batch: Batch | None = None  # a Slurm script, which runs in place of the command
    # The submitter's environment. It may hold secrets, so it is never shown, and is dropped when
    # the job has finished. None: `Client.submit` sends the caller's.
    login_env: Annotated[dict[Variable, LongText], Meta(max_length=MOST_VARIABLES)] | None = None
    pass_env: Annotated[tuple[Variable, ...], Meta(max_length=512)] = ()  # of those, asked by name
    login_digest: Line = ""  # set by the client; stands for `login_env` when a key is sent again
    flow_factor: Annotated[int, Meta(ge=0, le=MOST_FLOWS)] = 0  # by its own settings, if it has any
    sorted_ranks: bool = False  # it numbers its servers by name, so Hocket plans for that order
    segment: Count = 1  # each run of this many servers, in rank order, must lie in one rack
    min_accelerators: Count | None = None  # it may start with so few; see `size_range`
    size_step: Count | None = None  # accelerators between two sizes; none: a server, or a replica
    servers: Count = 1  # of a job with no accelerators; another's follow from those
    reservation: Name | None = None  # it runs only on that one's servers, while that lasts
    # With this a job that began small can grow at a stop, and one that lost a server can shrink. It
    # is off because a place in the data that was saved as a step is wrong at another size. Turn it
    # on if the job counts samples. See journal/a-range-of-sizes.md.
    resizable: bool = False  # or else it keeps the size at which it first ran
    # A line for `sh -eu`, which each server runs after the save at every end, in place of traps.
    after_save: Annotated[str, Meta(pattern=_TEXT, min_length=1, max_length=4096)] | None = None
    # With this a job runs on idle accelerators beyond its tenant's quota. It is off because an
    # eviction ends the job within its grace, and runs its command again. Turn it on for work that
    # can wait and begin again, such as a sweep. See journal/loans.md.
    borrow: bool = False  # it counts against no quota, goes last, and is evicted for any other job
    tap: bool = True  # its transfers may be watched, where the site has proved that; see `tap`
    part: Part | None = None  # of a set of jobs that start together

    def __post_init__(self) -> None:
        """Only what is quick, since it runs whenever a spec is decoded or changed."""
        if not (self.command and self.command[0]):
            raise ValueError("the command is empty")
        self._check_interactive()
        self._check_servers()
        self._check_borrower()
        if self.restart_if_hung and not self.restarts:
            raise ValueError("to be restarted if it hangs, a job must allow some restarts")
        if (self.checkpoint or self.requeue_at_limit) and not self.stoppable:
            raise ValueError("only a stoppable job can name a checkpoint, or be requeued")
        if self.batch and (self.interactive or self.process_per not in ("auto", "job")):
            raise ValueError("a batch script runs once, and is not interactive")
        if self.requeue_at_limit and not self.time_limit_s:
            raise ValueError("to be requeued at its time limit, a job must have one")
        if (self.min_accelerators or 0) > self.accelerators:
            raise ValueError("a range of sizes goes from the fewest accelerators to the most")
        if (self.size_step or self.resizable) and not self.min_accelerators:
            raise ValueError("only a job with a range of sizes has a step, or is resizable")
        if self.mesh is not None and self.pattern:
            raise ValueError("give a mesh or a pattern, but not both")
        if self.image and _SPLITS_A_MOUNT.search(self.workdir or ""):
            raise ValueError("with an image, the working folder's path must have none of :,\\\"")
        for field, (least, most) in _PROFILE_BOUNDS.items():
            if self.declared and not least <= getattr(self.declared, field) <= most:
                raise ValueError(f"declared.{field} must be from {least:g} to {most:g}")

    def check_texts(self) -> None:
        """Reads the fields that have a syntax, as the job is submitted. Raises `ValueError`."""
        if self.batch:
            check_size(self.batch.script)
        if self.mesh is not None:
            parallelism.parse(self.mesh)
        for pattern in filter(None, (self.output, self.error)):
            file_patterns.check(pattern)
        if self.container and not self.image:
            raise ValueError("the options of a container need an image")
        if self.image and len(self.workdir or "") > _LONGEST_PATH:  # each change searches it again
            raise ValueError(f"the working folder's path may have {_LONGEST_PATH} letters at most")
        if self.after_save and self.after_save.isspace():
            raise ValueError("the command to run after the save is empty; for none, give `:`")
        if self.array is not None:
            parse_array(self.array)
        if self.dependency is not None:
            parse_dependencies(self.dependency)

    def _check_servers(self) -> None:
        if self.accelerators:
            if self.servers > 1:
                raise ValueError("only a job with no accelerators names its number of servers")
        elif self.mesh is not None or self.pattern or self.stages > 1 or self.segment > 1:
            raise ValueError("a job with no accelerators has no mesh, pattern or segment")

    def _check_borrower(self) -> None:
        if not self.borrow:
            return
        if not self.accelerators:
            raise ValueError("a job with no accelerators cannot borrow, and needs no quota")
        if self.reservation:
            raise ValueError("a job that borrows names no reservation, and may use any idle one")
        if self.batch and not self.batch.requeue:
            raise ValueError("a job that borrows runs again if evicted, which --no-requeue forbids")

    def _check_interactive(self) -> None:
        fields = "restarts", "stoppable", "after_save", "output", "error", "array", "borrow"
        for field in fields if self.interactive else ():
            if getattr(self, field):
                raise ValueError(f"an interactive job cannot set `{field}`")

    @property
    def chosen_env(self) -> dict[str, str]:
        """The variables that the user set on purpose. Unlike a login's, they beat an image's."""
        login = self.login_env or {}
        return {name: login[name] for name in self.pass_env if name in login} | self.env

    @property
    def needs_runtime(self) -> bool:
        return bool(self.image or (self.batch and self.batch.needs_runtime))

    @property
    def whole_env(self) -> dict[str, str]:
        return (self.login_env or {}) | self.env

    @property
    def code(self) -> str:
        """Its batch script and its command."""
        return "\n".join([self.batch.script if self.batch else "", *self.command])

    def without_secrets(self) -> "JobSpec":
        """What is kept of a finished job, and what is compared when its key is sent again."""
        return self if self.login_env is None else replace(self, login_env=None)

    def as_shown(self) -> "JobSpec":
        """What the API gives back."""
        spec = self.with_script(UNSHOWN_SCRIPT) if self.has_a_long_script else self
        return replace(spec, login_env=None, login_digest="")

    @property
    def has_a_long_script(self) -> bool:
        return bool(self.batch and len(self.batch.script) > MOST_SHORT_LETTERS)

    def with_script(self, script: str) -> "JobSpec":
        return replace(self, batch=replace(self.batch, script=script)) if self.batch else self

    @property
    def lasting_checkpoint(self) -> str | None:
        """Its checkpoint, unless that is in a folder which each attempt gets anew."""
        path = posixpath.normpath(posixpath.join(self.workdir or "", self.checkpoint or ""))
        is_in_new_folder = not (self.workdir or path.startswith("/"))
        is_in_memory = f"/{path.lstrip('/')}/".startswith("/dev/shm/")
        return None if is_in_new_folder or is_in_memory else self.checkpoint

    @property
    def outlives_servers(self) -> bool:
        """Whether its script goes on when any server but the first is lost."""
        needs_all = self.stoppable or self.after_save or self.part
        return bool(self.batch and self.batch.no_kill and not needs_all)

    def mesh_between_servers(self, accelerators_per_server: int) -> Mesh:
        """The declared mesh, or an empty one. Raises `ValueError` if the job does not fit it."""
        if not self.accelerators:
            return ()
        servers, spare = divmod(self.accelerators, min(self.accelerators, accelerators_per_server))
        if spare:
            width = accelerators_per_server
            raise ValueError(
                f"a job of more than {width} accelerators must take whole servers of {width}"
            )
        if self.pattern != "grid" and self.stages != 1:
            raise ValueError("only a grid has stages")
        if servers % self.stages:
            raise ValueError(
                f"{self.stages} stages do not divide {servers} servers into equal rows"
            )
        if servers % self.segment:
            raise ValueError(f"a segment of {self.segment} does not divide {servers} servers")
        if self.mesh is not None:
            return parallelism.between_servers(
                self.mesh, self.accelerators, accelerators_per_server
            )
        return mesh_of(self.pattern, servers, self.stages) if self.pattern and servers > 1 else ()

    @property
    def may_run_again(self) -> bool:
        """Whether its user has said that it safely can. `--no-requeue` allows only its restarts."""
        is_allowed = bool(self.checkpoint or self.restarts or self.borrow)
        return is_allowed and (not self.batch or self.batch.requeue)

    @property
    def time_to_save_s(self) -> float:
        """At any stop. A borrower has only its grace, since an eviction may come while it saves."""
        return min(self.save_limit_s, self.grace_s) if self.borrow else self.save_limit_s

    @property
    def runs_once(self) -> bool:
        """Whether the command runs on the first server alone, while the others wait for steps."""
        return self.process_per == "job" or self.interactive is not None or bool(self.batch)

    def one_process_for_each(self) -> Literal["accelerator", "server", "job"]:
        if self.runs_once:
            return "job"
        if not self.accelerators:
            return "server"
        if self.process_per == "auto":
            return "server" if find_launchers(self.command) else "accelerator"
        return self.process_per

    def processes_on_a_server(self, slots: int) -> int:
        return slots if self.one_process_for_each() == "accelerator" else 1

    def servers_of(self, accelerators_per_server: int) -> int:
        """How many it takes at its full size."""
        if not self.accelerators:
            return self.servers
        return -(-self.accelerators // max(1, accelerators_per_server))


def to_spec(fields: dict[str, Any]) -> JobSpec:
    try:
        spec = convert(fields, JobSpec)
        spec.check_texts()
    except (ValidationError, ValueError) as error:
        raise HocketError(in_words(error)) from None
    return spec


def in_words(error: Exception) -> str:
    """A decoder's complaint, with the field first and no regular expression in it."""
    problem, _, field = str(error).partition(" - at `$.")
    for pattern, meaning in _IN_WORDS.items():
        problem = problem.replace(f"`str` matching regex {pattern!r}", meaning)
    problem = _BOUND.sub(lambda found: _BOUNDS[found[1]], problem)
    return f"{field.rstrip('`')}: {problem[:1].lower()}{problem[1:]}" if field else problem


def as_line(text: str, most_letters: int = 256) -> str:
    """The text, cut down to what a `Line` may hold."""
    return "".join(letter if letter.isprintable() else " " for letter in text[:most_letters])


def new_key(restored_s: int | None = None) -> str:
    """A submission key that begins with its date.

    The scheduler can forget a dated key along with its job, since the date is enough to refuse it
    ever after. Any other key must be remembered for good, so a user has a limited number of those.

    `Client.new_key` also names the store's last restore in it, which shows that the key is newer.
    """
    restore = "" if restored_s is None else f".r{restored_s}"
    return f"{time.time_ns() // 1_000_000:013}.{secrets.token_hex(8)}{restore}"


def key_restored_s(key: str) -> int | None:
    match = _KEY_WITH_RESTORE.fullmatch(key)
    return int(match[1]) if match else None


def key_date_s(key: str) -> float | None:
    match = _DATED_KEY.match(key)
    return int(match[1]) / 1000 if match else None
