"""`salloc`, and `srun` outside a job. Each is an interactive job, or a step of a running one.

The tasks are laid out by a `deputy` on the job's first server, whose input, output and signals are
joined to this process.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hocket.agent.shim.batch_folder import COMMANDS_FOLDER, DEPUTY_OPTION
from hocket.agent.shim.steps import NO_ROOM
from hocket.client import Client
from hocket.client.attach import attach, await_start, own_window, why_it_ended
from hocket.client.errors import Refused, naming_the_key, submitted
from hocket.client.logins import login_variables
from hocket.client.steps import Output, Step, StepLost, StepSpec, Window
from hocket.model import patterns
from hocket.model.batch import CLUSTER_NAME, KILL_WAIT_S, STEPS_VARIABLE, through_env
from hocket.model.errors import HocketError
from hocket.model.spec import in_words, to_spec
from hocket.slurm import pyxis
from hocket.slurm.batch import allocation_fields
from hocket.slurm.commands import SBATCH, SRUN, check_one_component, overridden
from hocket.slurm.deputy import OF_A_NODE, Caller, this_caller
from hocket.slurm.environment import exported_as_text
from hocket.slurm.options import Options, cannot_honour, is_on, time_limit_s
from hocket.slurm.other_tables import REFUSED_BY_SALLOC
from hocket.slurm.shape import GPU_OPTIONS
from hocket.slurm.streams import relaying_lines

ASK_AGAIN_S = 2.0

_OF_THE_STEP = {"output", "error", "input", "open-mode", "wait", "propagate", "parsable"}
_NEEDS_A_SCRIPT = {"array", "wrap", "requeue", "signal", "container-image", *_OF_THE_STEP}
_DEPUTY = f"""
[ "${STEPS_VARIABLE}" ] || {{ echo "srun: error: use hocket exec for that job" >&2; exit 1; }}
exec "${{{STEPS_VARIABLE}%/*}}/{COMMANDS_FOLDER}/srun" "$@"
"""
_NEED_A_LAYOUT = {"nodelist", "nodefile", "exclude", "relative", "gpu-bind", *GPU_OPTIONS}
_OF_TORCHRUN = patterns.lazy(r"((LOCAL|GROUP|NODE)_)?(RANK|WORLD_SIZE)|MASTER_(ADDR|PORT)|PET_.*")
# It prints the job's variables and an empty one, and exits as it is then told.
_HOLDER = r'env -0; printf "\0"; read -r code; exit "${code:-1}"'


def srun(arguments: Sequence[str]) -> int:
    given, command = SRUN.syntax.parse(arguments)
    window = own_window(True) if given.pop("pty", None) is not None else None
    SRUN.parse(SRUN.syntax.words(given))
    check_one_component(command)
    if not (command and command[0]):
        raise HocketError("say what to run")
    for name in sorted(given.keys() & {"input", "output", "error"}) if window else ():
        raise cannot_honour(f"--{name} with --pty", "its task has the terminal")
    options = overridden(SRUN.from_variables(os.environ, given), given)
    cluster = os.environ.get("SLURM_CLUSTER_NAME", CLUSTER_NAME)
    if cluster != CLUSTER_NAME and "jobid" in options.keys() - given.keys():
        why = f"that is a job of the cluster {cluster}; unset it, or give --jobid"
        raise cannot_honour(f"SLURM_JOB_ID={options['jobid']}", why)
    if given.pop("jobid", None) == "":
        raise HocketError("--jobid is empty")
    if "chdir" in options:
        given["chdir"] = str(Path(options["chdir"]).absolute())
    if "time" in options and "jobid" not in options:  # it is the job's, whose warning is enough
        given["time"] = "0"
    if window and not given.keys() & GPU_OPTIONS:  # a shell must not keep them from other steps
        given["overlap"] = ""
    words = [DEPUTY_OPTION, *SRUN.syntax.words(given), "--", *command]
    deputy = StepSpec(("/bin/sh", "-c", _DEPUTY, "srun", *words), workdir="/", input=True)
    caller, tell = this_caller(options, bool(window)), _teller("srun", options)
    with Client.for_site() as client:
        if job := options.get("jobid"):
            if window:
                code = _on_terminal(client, job, command, options, deputy, caller, window)
            else:
                step = _start(client, job, deputy, tell)
                code = attach_deputy(step, caller, options)
        elif window:  # that is a shell, as of `hocket shell`, and has the whole job
            own = _with_own_ranks(command, options, caller)
            job, step = _allocate(client, own, _of_new_job(options, command), window, tell)
            code = attach(step, True)
        else:
            of_job = _of_new_job(pyxis.without(options), command)
            job, step = _allocate(client, list(deputy.command), of_job, None, tell)
            code = attach_deputy(step, caller, options)
        if reason := why_it_ended(client, job, code):
            print(f"srun: job {job} has ended, because {reason}", file=sys.stderr)
    return code


def attach_deputy(step: Step, caller: Caller, options: Options) -> int:
    if "unbuffered" in options and "label" not in options:
        return attach(step, False, caller.encoded(), caller.has_input)
    with relaying_lines() as show:
        return attach(step, False, caller.encoded(), caller.has_input, show)


def _of_new_job(options: Options, command: list[str]) -> Options:
    known = options.keys() & SBATCH.treatments.keys() - _OF_THE_STEP
    of_job = {"job-name": Path(command[0]).name} | {key: options[key] for key in known}
    return SBATCH.parse(SBATCH.syntax.words(of_job))[0]


def _with_own_ranks(command: list[str], options: Options, caller: Caller) -> list[str]:
    """A job's command is given torchrun's variables over its submitter's."""
    inherited, _, assigned = exported_as_text(options.get("export", "ALL"), caller.variables)
    own = [f"{k}={it}" for k, it in (inherited | assigned).items() if _OF_TORCHRUN.fullmatch(k)]
    return through_env(own, command) if own else command


def _start(
    client: Client, job: str, spec: StepSpec, tell: Callable[[str], None], node_rank: int = 0
) -> Step:
    """Waits for room on that server."""
    has_told = False
    while True:
        try:
            return client.start_step(job, spec, node_rank)
        except Refused as refusal:
            if NO_ROOM not in str(refusal):
                raise
        if not has_told:
            tell("waiting for other steps to end")
        has_told = True
        time.sleep(ASK_AGAIN_S)


def _on_terminal(
    client: Client,
    job: str,
    command: list[str],
    options: Options,
    deputy: StepSpec,
    caller: Caller,
    window: Window,
) -> int:
    """Runs the first task as a step of this process's own."""
    of_job, tell = client.status(job).spec, _teller("srun", options)
    limit_s = time_limit_s(options.get("time", "0"))
    with ExitStack() as stack:
        if (of_job.batch or of_job.interactive) and not of_job.image:
            keeper = stack.enter_context(_start(client, job, deputy, tell))
            keeper.write(caller.encoded())
            node_rank, spec = _first_task(keeper)
        else:
            for name in sorted(options.keys() & _NEED_A_LAYOUT):
                raise cannot_honour(f"--{name}", "that job has no srun, so use `hocket exec`")
            node_rank, spec = 0, _plain_step(command, options, caller)
        step = _start(client, job, replace(spec, terminal=window), tell, node_rank)
        if limit_s:
            threading.Thread(target=_end_after, args=(step, limit_s), daemon=True).start()
        return attach(step, True)


def _first_task(deputy: Step) -> tuple[int, StepSpec]:
    printed = b""
    for event in deputy.events():
        if isinstance(event, Output) and event.stream == "stderr":
            os.write(2, event.data)
        elif isinstance(event, Output) and (printed := printed + event.data).endswith(b"}]\n"):
            return msgspec.json.decode(printed.splitlines()[-1], type=tuple[int, StepSpec])
    raise HocketError("no task was started")


def _end_after(step: Step, limit_s: float) -> None:
    with suppress(StepLost):
        time.sleep(limit_s)
        step.signal("SIGTERM")
        time.sleep(KILL_WAIT_S)
        step.signal("SIGKILL")


def salloc(arguments: Sequence[str]) -> int:
    """As in Slurm, the command runs here, and its `srun`s run in the job."""
    given, command = SBATCH.parse(arguments)
    check_one_component(command)
    for name in sorted(given.keys() & _NEEDS_A_SCRIPT):
        raise cannot_honour(f"--{name}", "that is for sbatch")
    for name in filter(os.environ.get, REFUSED_BY_SALLOC):
        raise cannot_honour(name)
    as_sbatch_s = {f"SBATCH_{k[7:]}": it for k, it in os.environ.items() if k.startswith("SALLOC_")}
    options = overridden(SBATCH.from_variables(as_sbatch_s, given), given)
    name = Path(command[0]).name if command else "interactive"
    tell = _teller("salloc", options)
    with Client.for_site() as client:
        holder = ["/bin/sh", "-c", _HOLDER]
        job, step = _allocate(client, holder, {"job-name": name} | options, None, tell)
        with step:
            variables = _variables_of(job, step)
            tell(f"Granted job allocation {job}")
            command = command or [os.environ.get("SHELL") or "/bin/sh"]
            code = _run_here(command, variables, options.get("chdir") or None)
            tell(f"Relinquishing job allocation {job}")
            with suppress(StepLost):  # it has ended already
                step.write(b"%d\n" % code, close=True)
                list(step.events())
    return code


def _teller(program: str, options: Options) -> Callable[[str], None]:
    def tell(text: str) -> None:
        if "quiet" not in options:
            print(f"{program}: {text}", file=sys.stderr)

    return tell


def _allocate(
    client: Client,
    command: list[str],
    options: Options,
    window: Window | None,
    tell: Callable[[str], None],
) -> tuple[str, Step]:
    if "signal" in options:
        raise cannot_honour("--signal", "only a batch script gets notice of its time limit")
    if is_on(options, "no-kill"):
        raise cannot_honour("--no-kill", "only a batch script goes on without a server")
    fields = allocation_fields(command, options, client.pools(), tell)[0]
    fields["interactive"] = msgspec.to_builtins({"terminal": window})
    fields["warning_signal"] = "SIGHUP" if window else "SIGTERM"
    with naming_the_key():
        answer = client.submit(to_spec(fields))
    with submitted(job := answer.job):
        if answer.notice:
            tell(answer.notice)
        return job, await_start(client, job, lambda: tell(f"job {job} is waiting for resources"))


def _plain_step(command: list[str], options: Options, caller: Caller) -> StepSpec:
    inherited, _, assigned = exported_as_text(options.get("export", "ALL"), caller.variables)
    fields = {
        "command": command,
        "env": inherited | assigned,
        "workdir": str(Path(options.get("chdir", "")).absolute()),
        "input": True,
        "container": pyxis.step_container(options, inherited),
    }
    try:
        return msgspec.convert(fields, StepSpec)
    except msgspec.ValidationError as error:
        raise HocketError(in_words(error)) from None


def _variables_of(job: str, holder: Step) -> dict[str, str]:
    """Slurm's variables of the job, but for those that are true only on its first server."""
    printed = b""
    for event in holder.events():
        printed += event.data if isinstance(event, Output) and event.stream == "stdout" else b""
        if printed.endswith(b"\0\0"):
            pairs = (each.partition("=") for each in os.fsdecode(printed).split("\0"))
            kept = {name: it for name, _, it in pairs if name.startswith("SLURM_")}
            return {name: kept[name] for name in kept.keys() - OF_A_NODE}
    raise HocketError(f"job {job} ended before it could be used")


def _outside_any_job() -> dict[str, str]:
    """The caller's variables, but for those by which Slurm's commands would find its own job."""
    if "HOCKET_JOB" not in os.environ:
        return dict(os.environ)
    of_job = {name for name in os.environ if name.startswith("SLURM_")} - login_variables().keys()
    of_job |= {"HOCKET_JOB", STEPS_VARIABLE}
    return {name: value for name, value in os.environ.items() if name not in of_job}


def _run_here(command: list[str], variables: dict[str, str], folder: str | None) -> int:
    """The terminal's signals reach the command by themselves, and others are passed on."""
    with subprocess.Popen(command, env=_outside_any_job() | variables, cwd=folder) as process:
        for number in signal.SIGINT, signal.SIGQUIT:
            signal.signal(number, signal.SIG_IGN)
        for number in signal.SIGHUP, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2:
            signal.signal(number, lambda number, _: process.send_signal(number))
    return process.returncode if process.returncode >= 0 else 128 - process.returncode
