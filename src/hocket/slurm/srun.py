"""`srun`, in a batch script or a shell: runs a command's tasks on the job's servers, as steps."""

import itertools
import os
import sys
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from hocket.client.inside import forward_signals, merged, start_step
from hocket.client.steps import Output, Step, StepLost, StepSpec
from hocket.model.batch import EXPORTED_VARIABLE, STEPS_VARIABLE
from hocket.model.errors import HocketError
from hocket.slurm.environment import exported
from hocket.slurm.layout import Task, lay_out
from hocket.slurm.options import Options, Syntax, number
from hocket.slurm.shape import SHAPE
from hocket.slurm.streams import Streams

STARTS_AT_ONCE = 32

_HONOURED = f"""
    {SHAPE} w,nodelist= x,exclude= r,relative= overlap c,cpus-per-task= J,job-name= D,chdir= export=
    o,output= e,error= open-mode= l,label K,kill-on-bad-exit W,wait= jobid= mpi=
"""
# Steps share their job's cores and memory, unbound, and their output is never buffered.
_NEEDLESS = """
    exclusive exact u,unbuffered Q,quiet v,verbose mem= mem-per-cpu= mem-per-gpu= cpus-per-gpu=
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
    with Path(os.environ[STEPS_VARIABLE]).open("ab", buffering=0) as shared:
        tasks, streams = lay_out(options, shared), Streams(options)
        for rank, task in enumerate(tasks):
            streams.open(rank, task.pattern_values())
        return _run(options, command, tasks, streams)


def _run(options: Options, command: list[str], tasks: list[Task], streams: Streams) -> int:
    """Returns the exit code of the first task to fail."""
    has_input = not os.path.samestat(os.fstat(0), Path(os.devnull).stat())
    # A step gives its input to one process, and Slurm gives it to every task.
    by_step = itertools.groupby(tasks, lambda task: task.rank if has_input else task.node_rank)
    groups = [list(group) for _, group in by_step]
    kills = options.get("kill-on-bad-exit", os.environ.get("SLURM_KILL_BAD_EXIT", "0")) != "0"
    wait_s, has_ended, exit_code = number(options, "wait", 0), False, 0
    with forward_signals() as steps:

        def start(group: list[Task]) -> Step:
            step = start_step(group[0].node_rank, _step_spec(options, command, group, has_input))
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


def _step_spec(
    options: Options, command: list[str], group: list[Task], has_input: bool
) -> StepSpec:
    """A step's variables are laid over the job's, so any that the script unset are removed."""
    slurms = {name: value for name, value in os.environ.items() if name.startswith("SLURM_")}
    variables = slurms | exported(options.get("export", "ALL"))
    kept = variables.keys() | group[0].variables.keys() | {"", "CUDA_VISIBLE_DEVICES"}
    if unset := sorted(set(os.environ[EXPORTED_VARIABLE].split(",")) - kept):
        command = ["/usr/bin/env", *(f"--unset={name}" for name in unset), "--", *command]
    return StepSpec(
        tuple(command),
        env=variables,
        workdir=str(Path(options.get("chdir", "")).absolute()),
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
