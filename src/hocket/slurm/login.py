"""`salloc`, and `srun` outside a job. Each is an interactive job, or a step of a running one.

The tasks are always started by an `srun` on the job's first server, whose input, output and
signals are joined to this process.
"""

import os
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from hocket.agent.shim.batch_folder import COMMANDS_FOLDER
from hocket.client import Client
from hocket.client.attach import attach, await_start, own_window, why_it_ended
from hocket.client.errors import naming_the_key, submitted
from hocket.client.logins import login_variables
from hocket.client.steps import Output, Step, StepLost, StepSpec, Window
from hocket.model.batch import REFUSALS_VARIABLE, STEPS_VARIABLE
from hocket.model.errors import HocketError
from hocket.model.spec import in_words, to_spec
from hocket.slurm import pyxis
from hocket.slurm.batch import allocation_fields
from hocket.slurm.commands import SBATCH, SRUN, check_one_component, overridden
from hocket.slurm.environment import exported
from hocket.slurm.options import Options, cannot_honour

_OF_THE_STEP = {"output", "error", "input", "open-mode", "wait", "propagate", "parsable"}
_NEEDS_A_SCRIPT = {"array", "wrap", "requeue", "signal", "container-image", *_OF_THE_STEP}
# The job may be any that has srun, and a step that is refused must not fail it.
_SRUN_THERE = f"""
[ "${STEPS_VARIABLE}" ] || {{ echo "srun: error: use hocket exec for that job" >&2; exit 1; }}
unset {REFUSALS_VARIABLE}
commands="${{{STEPS_VARIABLE}%/*}}/{COMMANDS_FOLDER}"
PATH="$commands:$PATH" exec "$commands/srun" "$@"
"""
# It prints the job's variables and an empty one, and exits as it is then told.
_HOLDER = r'env -0; printf "\0"; read -r code; exit "${code:-1}"'
_OF_A_NODE = "SLURM_PROCID", "SLURM_LOCALID", "SLURM_GTIDS", "SLURM_NODEID", "SLURM_JOB_GPUS"


def srun(arguments: Sequence[str]) -> int:
    given, command = SRUN.syntax.parse(arguments)
    window = own_window(True) if given.pop("pty", None) is not None else None
    SRUN.parse(SRUN.syntax.words(given))
    check_one_component(command)
    if not (command and command[0]):
        raise HocketError("say what to run")
    options = overridden(SRUN.from_variables(os.environ, given), given)
    given.pop("jobid", None)
    name, tell = Path(command[0]).name, _teller("srun", options)
    if not window:  # with a terminal, only the first task runs
        command = ["/bin/sh", "-c", _SRUN_THERE, "srun", *SRUN.syntax.words(given), "--", *command]
    with Client.for_site() as client:
        if job := options.get("jobid"):
            code = attach(client.start_step(job, _step(command, options, window)), bool(window))
        else:
            known = options.keys() & SBATCH.treatments.keys() - _OF_THE_STEP
            of_job = {"job-name": name} | {key: options[key] for key in known}
            of_job = of_job if window else pyxis.without(of_job)
            SBATCH.parse(SBATCH.syntax.words(of_job))
            job, step = _allocate(client, command, of_job, window, tell)
            code = attach(step, bool(window))
        if reason := why_it_ended(client, job, code):
            print(f"srun: job {job} has ended, because {reason}", file=sys.stderr)
    return code


def salloc(arguments: Sequence[str]) -> int:
    """As in Slurm, the command runs here, and its `srun`s run in the job."""
    given, command = SBATCH.parse(arguments)
    check_one_component(command)
    for name in sorted(given.keys() & _NEEDS_A_SCRIPT):
        raise cannot_honour(f"--{name}", "that is for sbatch")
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
            code = _run_here(command or [os.environ.get("SHELL") or "/bin/sh"], variables)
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
    fields = allocation_fields(command, options, client.pools(), tell)[0]
    fields["interactive"] = msgspec.to_builtins({"terminal": window})
    fields["warning_signal"] = "SIGHUP" if window else "SIGTERM"
    with naming_the_key():
        answer = client.submit(to_spec(fields))
    with submitted(job := answer.job):
        if answer.notice:
            tell(answer.notice)
        return job, await_start(client, job, lambda: tell(f"job {job} is waiting for resources"))


def _step(command: list[str], options: Options, window: Window | None) -> StepSpec:
    inherited, _, assigned = exported(options.get("export", "ALL"), login_variables())
    fields = {
        "command": command,
        "env": inherited | assigned,
        "workdir": str(Path(options.get("chdir", "") if window else "").absolute()),
        "input": True,
        "container": pyxis.step_container(options, inherited) if window else None,
        "terminal": msgspec.to_builtins(window),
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
            return {name: kept[name] for name in kept.keys() - set(_OF_A_NODE)}
    raise HocketError(f"job {job} ended before it could be used")


def _run_here(command: list[str], variables: dict[str, str]) -> int:
    """The terminal's signals reach the command by themselves, and others are passed on."""
    with subprocess.Popen(command, env=os.environ | variables) as process:
        for number in signal.SIGINT, signal.SIGQUIT:
            signal.signal(number, signal.SIG_IGN)
        for number in signal.SIGHUP, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2:
            signal.signal(number, lambda number, _: process.send_signal(number))
    return process.returncode if process.returncode >= 0 else 128 - process.returncode
