"""`srun`, in a batch script or a shell: runs a command's tasks on the job's servers, as steps."""

import itertools
import os
import shutil
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from hocket.client.errors import Refused
from hocket.client.inside import forward_signals, merged, start_step
from hocket.client.steps import Output, Step, StepLost, StepSpec
from hocket.model.batch import EXPORTED_VARIABLE, STEPS_VARIABLE
from hocket.model.errors import HocketError
from hocket.slurm.environment import exported, umask_variable
from hocket.slurm.layout import Task, lay_out
from hocket.slurm.options import Options, Syntax, number
from hocket.slurm.shape import SHAPE
from hocket.slurm.shares import LOOK_AGAIN_S
from hocket.slurm.streams import Streams

STARTS_AT_ONCE = 32

_HONOURED = f"""
    {SHAPE} w,nodelist= x,exclude= r,relative= overlap c,cpus-per-task= J,job-name= D,chdir= export=
    o,output= e,error= open-mode= l,label K,kill-on-bad-exit W,wait= jobid= mpi=
    exclusive exact u,unbuffered
"""
# Steps share their job's cores and memory, unbound.
_NEEDLESS = """
    Q,quiet v,verbose mem= mem-per-cpu= mem-per-gpu= cpus-per-gpu=
    cpu-bind= cpu_bind= mem-bind= hint=
"""
_SRUN = Syntax(_HONOURED + _NEEDLESS)


def srun(arguments: Sequence[str]) -> int:
    if STEPS_VARIABLE not in os.environ:
        raise HocketError(
            "Hocket's srun works only inside a batch script or `hocket shell`; "
            "to start a job and watch it, use `hocket submit --follow -- COMMAND`"
        )
    options, command = _SRUN.parse(arguments)
    if not command:
        raise HocketError("say what to run")
    for name, usual in ("mpi", "none"), ("jobid", os.environ["SLURM_JOB_ID"]):
        if options.get(name, usual) != usual:
            raise HocketError(f"Hocket cannot honour --{name}={options[name]}")
    has_input = not os.path.samestat(os.fstat(0), Path(os.devnull).stat())
    with Path(os.environ[STEPS_VARIABLE]).open("ab", buffering=0) as shared:
        tasks, streams = lay_out(options, shared, has_input), Streams(options)
        for rank, task in enumerate(tasks):
            streams.open(rank, task.pattern_values())
        try:
            return _run(options, command, tasks, streams, has_input)
        finally:
            for task in tasks:
                streams.finish(task.rank)


def _run(
    options: Options, command: list[str], tasks: list[Task], streams: Streams, has_input: bool
) -> int:
    """Returns the exit code of the first task to fail."""
    # A step gives its input to one process, and Slurm gives it to every task.
    by_step = itertools.groupby(tasks, lambda task: task.rank if has_input else task.node_rank)
    groups = [list(group) for _, group in by_step]
    kills = options.get("kill-on-bad-exit", os.environ.get("SLURM_KILL_BAD_EXIT", "0")) != "0"
    wait_s, has_ended, exit_code = number(options, "wait", 0), False, 0
    umask = umask_variable()
    with forward_signals() as steps:

        def start(group: list[Task]) -> Step:
            step = _start(group[0], _step_spec(options, command, group, has_input, umask))
            steps.append(step)
            return step

        with ThreadPoolExecutor(STARTS_AT_ONCE) as starters:
            tasks_of = dict(zip(starters.map(start, groups), groups, strict=True))
        if has_input:
            threading.Thread(target=_pass_input, args=[steps], daemon=True).start()
        for step, event in merged(steps):
            task = tasks_of[step][event.process]
            if isinstance(event, Output):
                streams.write(task.rank, event.stream, event.data)
                continue
            streams.finish(task.rank)
            if wait_s and not has_ended:
                _kill_after(wait_s, steps)
            if event.code and not (kills and exit_code):
                where = f"{task.host}: task {task.rank}"
                print(f"srun: error: {where}: Exited with exit code {event.code}", file=sys.stderr)
                if kills:
                    _kill_after(0, steps)
            has_ended, exit_code = True, exit_code or event.code
    return exit_code


def _start(task: Task, spec: StepSpec) -> Step:
    """Waits for room on the task's server, where steps from outside may have taken it."""
    tries = itertools.count()
    while True:
        try:
            return start_step(task.node_rank, spec)
        except Refused as refusal:
            if refusal.code != "retry_later":
                raise
            if next(tries) == 2:  # a step that has just ended keeps its room for a moment
                print(f"srun: waiting for room on {task.host}: {refusal}", file=sys.stderr)
        time.sleep(LOOK_AGAIN_S)


def _step_spec(
    options: Options, command: list[str], group: list[Task], has_input: bool, umask: dict[str, str]
) -> StepSpec:
    """A step's variables are laid over the job's, so any that the script unset are removed."""
    slurms = {name: value for name, value in os.environ.items() if name.startswith("SLURM_")}
    variables = slurms | exported(options.get("export", "ALL")) | umask
    workdir = Path(options.get("chdir", "")).absolute()
    if "/" not in (name := command[0]) and not shutil.which(name, path=variables.get("PATH")):
        command = [f"./{name}" if shutil.which(workdir / name) else name, *command[1:]]
    kept = variables.keys() | group[0].variables.keys() | {"", "PATH", "CUDA_VISIBLE_DEVICES"}
    if unset := sorted(set(os.environ[EXPORTED_VARIABLE].split(",")) - kept):
        command = ["/usr/bin/env", *(f"--unset={name}" for name in unset), "--", *command]
    return StepSpec(
        tuple(command),
        env=variables,
        workdir=str(workdir),
        processes=tuple(task.variables for task in group),
        input=has_input,
    )


def _pass_input(steps: list[Step]) -> None:
    with suppress(StepLost, OSError):
        while True:
            data = os.read(0, 1 << 16)
            steps = [step for step in steps if step.write(data, close=not data)]
            if not (data and steps):
                return


def _kill_after(delay_s: float, steps: list[Step]) -> None:
    def kill(step: Step) -> None:
        with suppress(StepLost):  # it has ended, or its reader is told
            step.signal("SIGKILL")

    for step in steps:
        timer = threading.Timer(delay_s, kill, [step])
        timer.daemon = True
        timer.start()
