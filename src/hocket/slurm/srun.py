"""`srun`, in a batch script or a shell: runs a command's tasks on the job's servers, as steps."""

import itertools
import math
import os
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
from msgspec.structs import replace

from hocket.agent.shim import node_lists
from hocket.agent.shim.batch_folder import DEPUTY_OPTION, next_step
from hocket.agent.shim.job_signals import NAME_VARIABLE
from hocket.agent.shim.ulimits import limit_variables
from hocket.client.errors import Refused
from hocket.client.inside import (
    forward_signals,
    lost_servers,
    merged,
    next_step_number,
    note_lost_output,
    start_step,
)
from hocket.client.logins import own_variables
from hocket.client.step_news import is_of_an_end
from hocket.client.steps import Output, Step, StepLost, StepSpec
from hocket.gate import job_servers
from hocket.model.batch import (
    EXPORTED_VARIABLE,
    GPUS_VARIABLE,
    KILL_WAIT_S,
    NO_KILL_VARIABLE,
    REFUSALS_VARIABLE,
    STEPS_VARIABLE,
    through_env,
)
from hocket.model.errors import HocketError
from hocket.model.flow_settings import FOR_STEPS_VARIABLE, GIVEN_VARIABLE, assigned_in
from hocket.model.parts import split_label
from hocket.model.spec import in_words
from hocket.model.steps import StepContainer, StepSignal
from hocket.slurm import components, pyxis
from hocket.slurm.commands import SRUN
from hocket.slurm.components import Component
from hocket.slurm.deputy import Caller, become_caller
from hocket.slurm.environment import exported, is_own_job, job_named, umask_variable
from hocket.slurm.layout import (
    Task,
    TooFewNodesLeft,
    as_one_step,
    is_on_first_server,
    lay_out,
    uses_pmix,
    with_variables,
)
from hocket.slurm.options import Options, cannot_honour, is_on, number, time_limit_s
from hocket.slurm.shape import GPU_OPTIONS
from hocket.slurm.shares import LOOK_AGAIN_S
from hocket.slurm.streams import Streams, say
from hocket.slurm.task_input import pass_input, passes_input

STARTS_AT_ONCE = 32
STEPS_OF_A_COMPONENT = 10**6  # the script's steps have lower numbers than any that start there
WITHOUT_PEERS_S = 10.0  # for tasks to end by themselves, once another has failed to start


class _Interrupted(HocketError):
    pass


class _Piece(NamedTuple):
    """What a step runs in one component of its job. Most jobs have only one."""

    options: Options
    wanted: StepSpec
    tasks: list[Task]
    streams: Streams


def srun(arguments: Sequence[str]) -> int:
    if STEPS_VARIABLE not in os.environ:
        if "HOCKET_JOB" in os.environ:
            raise HocketError("inside a job, srun works only in a batch script or `hocket shell`")
        from hocket.slurm import login  # a job's own srun starts sooner without it

        return login.srun(arguments)
    caller = None
    if DEPUTY_OPTION in arguments[:1]:
        caller = become_caller(SRUN.parse(arguments := arguments[1:])[0])
    with Path(os.environ[STEPS_VARIABLE]).open("ab", buffering=0) as shared, ExitStack() as tidying:
        with failing_the_job():
            pieces = list(_pieces(arguments, shared, caller, tidying))
        if caller and caller.has_terminal:
            options, wanted, tasks, _ = pieces[0]
            first = pieces[0]._replace(tasks=[min(tasks, key=lambda task: task.rank)])
            with _serving_pmix([first], lambda: None, ()):
                return _leave_to_caller(options, wanted, first.tasks[0])
        try:
            exit_code = _run(pieces)
        except StepLost:  # its shim will add what it still has
            tidying.pop_all()
            raise
        finally:
            for piece in pieces:
                for task in piece.tasks:
                    piece.streams.finish(task.rank)
                piece.streams.sync()
    return exit_code or int(any(piece.streams.has_lost_stdout for piece in pieces))


def _pieces(
    arguments: Sequence[str],
    shared: BinaryIO,
    caller: Caller | None,
    tidying: ExitStack,
) -> Iterator[_Piece]:
    """Waits until the step has its share of the job."""
    steps, asked, laid_out = components.steps_of(arguments), [], []
    has_terminal = bool(caller and caller.has_terminal)
    for part, given, command in steps:  # all before `Streams` raises the limits
        options = _read(given, command, where := components.component(part))
        has_input = caller.has_input if caller else passes_input(options)
        tasks = lay_out(options, where, shared, has_input, has_terminal, command, lost_servers)
        laid_out.append(tasks)
        variables = ({} if steps[1:] or part else _flows(tasks)) | _step_variables(options, where)
        variables[NAME_VARIABLE] = given.get("job-name") or Path(command[0]).name
        wanted = StepSpec(tuple(command), variables, input=has_input)
        asked.append((options, replace(wanted, container=_container(options))))
    numbered = as_one_step(laid_out, _next_number(shared))
    for (options, wanted), tasks in zip(asked, numbered, strict=True):
        tidying.callback((streams := Streams(options, note_lost_output)).remove_marks)
        for task in tasks:
            streams.open(task.rank, task.pattern_values())
        files = streams.variables(tasks[0].pattern_values())
        yield _Piece(options, replace(wanted, env=wanted.env | files), tasks, streams)


def _next_number(shared: BinaryIO) -> int:
    """The job's first server counts its steps. It is taken after their shares, as shims expect."""
    number = None if is_on_first_server() else next_step_number()
    before = STEPS_OF_A_COMPONENT * int(os.environ.get("HOCKET_PART", 0))
    return before + (next_step(shared) if number is None else number)


def _leave_to_caller(options: Options, wanted: StepSpec, task: Task) -> int:
    """Prints where and how the task is to start, and keeps its GPUs until the caller hangs up."""
    variables = wanted.env | {REFUSALS_VARIABLE: ""}
    spec = _step_spec(options, list(wanted.command), [task], True, variables, wanted.container)
    sys.stdout.buffer.write(msgspec.json.encode((task.node_rank, spec)) + b"\n")
    sys.stdout.flush()
    sys.stdin.buffer.read()
    return 0


@contextmanager
def failing_the_job() -> Iterator[None]:
    """Notes a refusal for the shim, since the script may go on and exit with 0."""
    try:
        yield
    except (TooFewNodesLeft, _Interrupted):  # the script's own affair
        raise
    except Exception as error:
        if (path := os.environ.get(REFUSALS_VARIABLE)) and not is_of_an_end(error):
            with Path(path).open("ab") as file:
                file.write(os.fsencode(f"{error}\n"))
        raise


def _read(given: Options, command: list[str], where: Component) -> Options:
    """The options, with those of the variables. Every value is checked before any task starts."""
    if not (command and command[0]):
        raise HocketError("say what to run")
    own = os.environ.get("SLURM_JOB_ID")
    if given.get("jobid", own) != own and not _is_here(given["jobid"]):
        raise cannot_honour(f"--jobid={given['jobid']}", "use `hocket exec` for another job")
    job = os.environ.get("HOCKET_JOB")
    if own and job and not (is_own_job(own) or job_named(own) == job.partition("_")[0]):
        raise cannot_honour(f"SLURM_JOB_ID={own}", "use `hocket exec` for another job")
    options = with_variables(given, where)
    number(options, "wait", 0)
    time_limit_s(options.get("time", "0"))
    return options


def _is_here(job: str) -> bool:
    return split_label(job)[0] == os.environ.get("HOCKET_JOB")


def _flows(tasks: list[Task]) -> dict[str, str]:
    """See `flow_variables.for_whole_steps`. The script's own settings are laid over these."""
    given, servers = os.environ.get(FOR_STEPS_VARIABLE), os.environ["HOCKET_PORTS"].split(",")
    is_whole = len({task.node_rank for task in tasks}) == len(servers)
    return assigned_in(given) | {GIVEN_VARIABLE: given} if given and is_whole else {}


def _step_variables(options: Options, where: Component) -> dict[str, str]:
    """What all tasks get from srun's own process: variables, the umask and the limits."""
    slurms = {name: value for name, value in where.variables.items() if name.startswith("SLURM_")}
    inherited, _, assigned = exported(options.get("export", "ALL"), own_variables())
    inherited = where.as_seen_there(inherited)
    kinds = {*(options.get("propagate") or "ALL").upper().split(",")}
    limits = {
        name: it
        for name, it in limit_variables().items()
        if kinds & {"ALL", name.rpartition("_")[2]}
    }
    inherited |= {name: os.environ[name] for name in pyxis.kept_variables(options)}
    of_the_job = slurms | inherited
    if options.keys() & GPU_OPTIONS:
        of_the_job.pop("SLURM_GPUS_PER_TASK", None)
    return of_the_job | assigned | umask_variable() | limits


def _container(options: Options) -> StepContainer | None:
    _, named, assigned = exported(options.get("export", "NONE"), {})
    inherited = {*own_variables(), *os.environ[EXPORTED_VARIABLE].split(",")}
    fields = pyxis.step_container(options, inherited - {"", GPUS_VARIABLE, *named, *assigned})
    try:
        return msgspec.convert(fields, StepContainer) if fields else None
    except msgspec.ValidationError as error:
        raise HocketError(in_words(error)) from None


@contextmanager
def _serving_pmix(
    pieces: list[_Piece], kill: Callable[[], None], signals: Sequence[str]
) -> Iterator[Callable[[int], None]]:
    """Adds to the tasks' variables, if they want PMIx. Yields whom to tell of each one's exit."""
    if not any(uses_pmix(piece.options) for piece in pieces):
        yield lambda _: None
        return
    from hocket.slurm.pmix.world import World  # most steps start sooner without it

    tasks = [task for piece in pieces for task in piece.tasks]
    containers = {piece.tasks[0].part: piece.wanted.container for piece in pieces}
    as_root = {part for part, it in containers.items() if it and it.options.as_root}
    with closing(World(tasks, kill)) as world:
        with failing_the_job():
            variables = world.open(partial(_start, signals=signals), as_root)
        for task in tasks:
            task.variables.update(variables[task.rank])
        yield world.note_exit


def _run(pieces: list[_Piece]) -> int:
    """Returns the exit code of the first task to fail, whose end need not be heard of first."""
    options = {name: it for piece in pieces[::-1] for name, it in piece.options.items()}
    piece_of = {piece.tasks[0].part: piece for piece in pieces}
    groups = [list(group) for piece in pieces for _, group in _by_step(piece)]
    kills = options.get("kill-on-bad-exit", "0") != "0"
    wait_s, has_ended = number(options, "wait", 0), False
    first_failed_s, exit_code = math.inf, 0
    tasks_of: dict[Step, list[Task]] = {}
    all_started = threading.Event()
    with forward_signals() as steps, ExitStack() as before_closing:
        kill = partial(_kill_after, 0, steps, all_started)
        note_exit = before_closing.enter_context(_serving_pmix(pieces, kill, steps.received))
        before_closing.callback(all_started.wait)

        @failing_the_job()
        def start(group: list[Task]) -> Step:
            own, wanted, _, _ = piece_of[group[0].part]
            command, container = list(wanted.command), wanted.container
            spec = _step_spec(own, command, group, wanted.input, wanted.env, container)
            step = _start(group[0], spec, steps.received)
            tasks_of[step] = group
            steps.append(step)
            return step

        if limit_s := time_limit_s(options.get("time", "0")):
            _kill_after(limit_s, steps, all_started, "SIGTERM")
            _kill_after(limit_s + KILL_WAIT_S, steps, all_started)

        def feed() -> None:
            all_started.wait()
            pass_input(it for it in steps if piece_of[tasks_of[it][0].part].wanted.input)

        if any(piece.wanted.input for piece in pieces):
            threading.Thread(target=feed, daemon=True).start()
        # A step that is lost or refused ends the job, and the others may be saving meanwhile.
        # If the job goes on, it ends only this srun, unless that has `--no-kill` too.
        waits = NO_KILL_VARIABLE not in os.environ or is_on(options, "no-kill")
        for step, event in merged(_as_started(start, groups, all_started), to_the_end=waits):
            streams = piece_of[(task := tasks_of[step][event.process]).part].streams
            if isinstance(event, Output):
                streams.write(task.rank, event.stream, event.data)
                continue
            streams.finish(task.rank)
            note_exit(task.rank)
            if wait_s and not has_ended:
                _kill_after(wait_s, steps, all_started)
            has_ended = True
            if not event.code:
                continue
            failed_s = step.failed_s[event.process]
            if kills and not exit_code:
                kill()
            if failed_s < first_failed_s or not kills:
                where = f"{task.host}: task {task.rank}"
                say(f"srun: error: {where}: Exited with exit code {event.code}")
            if failed_s < first_failed_s:
                first_failed_s, exit_code = failed_s, event.code
    return exit_code


def _by_step(piece: _Piece) -> Iterator[tuple[int, Iterator[Task]]]:
    """A step gives its input to one process, and Slurm gives it to every task."""
    has_input = piece.wanted.input
    return itertools.groupby(piece.tasks, lambda task: task.rank if has_input else task.node_rank)


def _as_started(
    start: Callable[[list[Task]], Step], groups: list[list[Task]], all_started: threading.Event
) -> Iterator[Step]:
    """Each step as soon as it has started, so that no output waits for a server that is away."""
    started, failure = [], None
    with ExitStack() as stack:
        stack.callback(all_started.set)
        starters = stack.enter_context(ThreadPoolExecutor(STARTS_AT_ONCE))
        starts = [starters.submit(start, group) for group in groups]
        for done in as_completed(starts):
            if done.cancelled():
                continue
            if error := done.exception():
                failure = failure or error
                for each in starts:
                    each.cancel()
            else:
                started.append(done.result())
                yield done.result()
    if failure:
        _kill_after(WITHOUT_PEERS_S, started, all_started)
        raise failure


def _start(task: Task, spec: StepSpec, signals: Sequence[str]) -> Step:
    """Waits for the task's server, and for room there, which steps from outside may have taken."""

    def waits_on(error: Exception) -> bool:
        say(f"srun: waiting for {task.host}: {error}")
        return set(signals) <= {"SIGUSR1", "SIGUSR2"}

    tries = itertools.count()
    while True:
        try:
            return start_step(task.node_rank, spec, waits_on, task.part)
        except Refused as refusal:
            if refusal.code != "retry_later":
                raise
            if signals:
                raise _Interrupted(f"{signals[0]} ended the wait for room on {task.host}") from None
            if next(tries) == 2:  # a step that has just ended keeps its room for a moment
                say(f"srun: waiting for room on {task.host}: {refusal}")
        time.sleep(LOOK_AGAIN_S)


def _step_spec(
    options: Options,
    command: list[str],
    group: list[Task],
    has_input: bool,
    variables: dict[str, str],
    container: StepContainer | None = None,
) -> StepSpec:
    """A step's variables are laid over the job's, so any that the script unset are removed."""
    workdir = Path(options.get("chdir", "")).absolute()
    if container:  # entering it unsets all that yield
        yielding = (name for name in container.yielding if name not in group[0].variables)
        container = replace(container, yielding=tuple(yielding))
    else:
        if "/" not in (name := command[0]) and not shutil.which(name, path=variables.get("PATH")):
            command = [f"./{name}" if shutil.which(workdir / name) else name, *command[1:]]
        kept = variables.keys() | group[0].variables.keys() | {"", "PATH", "TMPDIR", GPUS_VARIABLE}
        if unset := sorted(set(os.environ[EXPORTED_VARIABLE].split(",")) - kept):
            command = through_env([*(f"--unset={name}" for name in unset), "--"], command)
    first = group[0].variables.items()
    common = {
        name: it for name, it in first if all(task.variables.get(name) == it for task in group)
    }
    del common["SLURM_STEP_ID"]  # the shim reads it from the first process
    return StepSpec(
        tuple(command),
        env=_with_node_ranks(variables | common),
        workdir=str(workdir),
        processes=tuple(
            {name: it for name, it in task.variables.items() if name not in common}
            for task in group
        ),
        input=has_input,
        claims=group[0].claims,
        container=container,
    )


def _with_node_ranks(variables: dict[str, str]) -> dict[str, str]:
    return variables | {
        name: _as_node_ranks(variables[name])
        for name in node_lists.NODE_LISTS
        if len(variables.get(name, "")) > node_lists.MOST_PLAIN_LETTERS
    }


@cache  # every server's request has the same lists
def _as_node_ranks(names: str) -> str:
    return node_lists.as_node_ranks(names, job_servers.listed("HOCKET_ADDRESSES"))


def _kill_after(
    delay_s: float, steps: list[Step], all_started: threading.Event, signal: StepSignal = "SIGKILL"
) -> None:
    def kill(step: Step) -> None:
        with suppress(StepLost):  # it has ended, or its reader is told
            step.signal(signal)

    def kill_all() -> None:
        time.sleep(delay_s)
        all_started.wait()
        for step in steps:
            threading.Thread(target=kill, args=[step], daemon=True).start()

    threading.Thread(target=kill_all, daemon=True).start()
