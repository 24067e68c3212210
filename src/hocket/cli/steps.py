"""`hocket shell` and `hocket exec`: a terminal, or pipes, into a job."""

import inspect
import os
from pathlib import Path
from typing import Annotated, Any, NoReturn

import click
import msgspec

from hocket.cli import submit
from hocket.cli.options import JobId, SiteFolder
from hocket.cli.output import note
from hocket.cli.signatures import Argument, Option
from hocket.client import Client
from hocket.client.attach import attach, await_start, own_window, why_it_ended
from hocket.client.errors import naming_the_key, submitted
from hocket.client.logins import check_ranks
from hocket.client.steps import Step, StepSpec, Window
from hocket.client.timeouts import QUIET_WAIT_S
from hocket.model import words
from hocket.model.errors import HocketError
from hocket.model.spec import in_words

# The options of `submit` that `shell` takes too.
SHARED_OPTIONS = {
    *("accelerators", "cores", "memory_gib", "image", "pool", "exclude", "name", "env", "workdir"),
    *("servers", "priority", "tenant", "time_limit_s", "reservation", "no_tap", "site"),
}

Command = Annotated[
    list[str] | None,
    Argument(metavar="COMMAND", help="What to run. By default, your $SHELL."),
]
Terminal = Annotated[
    bool | None,
    Option(
        "--terminal/--no-terminal",
        help="Give it a terminal. By default, if your input and output are one.",
        show_default=False,
    ),
]


def shell(command: Command = None, terminal: Terminal = None, **options: Any) -> None:
    """Start an interactive job, and exit as its command does.

    The command runs once, on the job's first server. The job ends when it does, or when you have
    been cut off for two minutes. To hang up, type Enter, ~ and a full stop.
    """
    window = own_window(terminal)
    options |= {
        "command": command or _own_shell(),
        "name": options["name"] or "shell",
        "env": [*_terminal_variables(window), *(options["env"] or [])],
        "interactive": msgspec.to_builtins({"terminal": window}),
        "warning_signal": "HUP",
    }
    check_ranks(spec := submit.make_spec(None, options))
    with Client.for_site(options["site"]) as client:
        with naming_the_key():
            job = (answer := client.submit(spec)).job
        with submitted(job):
            if answer.notice:
                note(answer.notice)
            if answer.spare_slots:
                note(words.spare_slots(job, spec.accelerators, answer.spare_slots))
            _exit(client, job, attach(_await_shell(client, job), bool(window)), QUIET_WAIT_S)


shell.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
    [
        *list(inspect.signature(shell).parameters.values())[:-1],
        *(
            parameter
            for parameter in inspect.signature(submit.submit).parameters.values()
            if parameter.name in SHARED_OPTIONS
        ),
    ]
)


def exec(
    job: JobId,
    command: Command = None,
    node_rank: Annotated[
        int, Option(min=0, help="Which of the job's servers, counted from 0.")
    ] = 0,
    terminal: Terminal = None,
    env: Annotated[
        list[str] | None,
        Option("--env", "-e", metavar="NAME[=VALUE]", help="Set a variable, or pass on yours."),
    ] = None,
    workdir: Annotated[Path | None, Option(help="Where it runs. By default, as the job.")] = None,
    site: SiteFolder = None,
) -> None:
    """Run a command inside your own running job, and exit as it does.

    For example: `hocket exec 12 --node-rank 1 -- nvidia-smi`. It has the job's account, variables
    and limits, and ends with the job. To hang up, type Enter, ~ and a full stop.
    """
    window = own_window(terminal)
    fields = {
        "command": command or _own_shell(),
        "env": dict(map(submit.variable, [*_terminal_variables(window), *(env or [])])),
        "workdir": workdir and str(workdir),
        "input": True,
        "terminal": msgspec.to_builtins(window),
    }
    try:
        spec = msgspec.convert(fields, StepSpec)
    except msgspec.ValidationError as error:
        raise HocketError(in_words(error)) from None
    with Client.for_site(site) as client:
        _exit(client, job, attach(client.start_step(job, spec, node_rank), bool(window)), 0.0)


def _own_shell() -> list[str]:
    """The user's shell, or the best that there is, since an image may lack it."""
    script = 'exec "$(command -v "$0" || command -v bash || echo sh)"'
    return ["/bin/sh", "-c", script, Path(os.environ.get("SHELL") or "bash").name]


def _terminal_variables(window: Window | None) -> list[str]:
    return [name for name in ("TERM", "COLORTERM") if window and name in os.environ]


def _await_shell(client: Client, job: str) -> Step:
    queued = f"Job {job} is queued, and `hocket why {job}` says why. Ctrl-C cancels it."
    step = await_start(client, job, lambda: note(queued))
    detail = client.status(job)
    note(f"Job {job} has started on {detail.tasks[0].server_name}.")
    if detail.spec.image and detail.tasks[1:]:
        note(f"A container has no srun. `hocket exec {job} --node-rank N` reaches the others.")
    return step


def _exit(client: Client, job: str, code: int, wait_s: float) -> NoReturn:
    if reason := why_it_ended(client, job, code, wait_s):
        note(f"Job {job} has ended, because {reason}.")
    raise click.exceptions.Exit(code)
