"""The entry point, which gathers every command under `hocket` and prints failures as sentences."""

import sys
from collections.abc import Sequence
from importlib import import_module
from keyword import iskeyword
from typing import Annotated, Any

import typer
from typer.core import TyperCommand, TyperGroup

from hocket import __version__
from hocket.cli.hints import advice_for
from hocket.model.errors import HocketError, complain
from hocket.model.words import printable

# By help panel, then by module: the functions, or the Typer groups, that are commands.
COMMANDS: dict[str, dict[str, list[str]]] = {
    "Run jobs": {
        "submit": ["submit"],
        "jobs": ["jobs", "status", "why", "logs"],
        "job_control": ["wait", "cancel", "hold", "release", "update", "requeue"],
        "steps": ["shell", "exec"],
        "flows": ["flows"],
        "slurm_commands": ["slurm-commands"],
    },
    "Look at the cluster": {
        "cluster": ["cluster", "servers", "usage", "dashboard", "token"],
        "pools": ["pools"],
        "pods": ["pods"],
        "calendar": ["calendar"],
        "links": ["links"],
        "shares": ["shares"],
    },
    "Operate the cluster": {
        "operate": [
            "drain",
            "undrain",
            "fence",
            "server",
            "link",
            "timing",
            "stops",
            "max-delay",
            "max-flows",
            "quota",
            "borrow-limit",
            "borrow-qos",
            "fair-share",
            "set-shares",
            "priority-limit",
            "members",
            "give-up-history",
            "trust-keys",
            "trust-machines",
            "handover",
        ],
        "tap": ["tap"],
        "pools": ["pool"],
        "calendar": ["reservation"],
    },
    "Set up a site": {
        "import_topology": ["import-topology"],
        "site": ["init", "issue", "revoke"],
        "scheduler": ["scheduler"],
        "agent": ["agent"],
        "relay": ["relay"],
        "store": ["store"],
        "doctor": ["doctor"],
        "checks": ["check-nvidia"],
    },
    "Try it on one machine": {"lab": ["demo", "up", "down"]},
    "Simulate": {
        "import_log": ["import"],
        "simulate": ["workload", "faults", "simulate", "compare", "score"],
    },
}
ENDS_WITH_A_COMMAND = {"submit", "shell"}  # whose options must not be mistaken for ours


class _PlainFlags:
    """Leaves out the `<bool>` that Typer's help shows beside a flag, as if it took a value."""

    def format_help(self: Any, context: Any, formatter: Any) -> None:
        for parameter in self.get_params(context):
            if getattr(parameter, "is_flag", False):
                parameter.metavar = ""
        super().format_help(context, formatter)  # type: ignore[misc]


class _Command(_PlainFlags, TyperCommand): ...


class _Exec(_Command):
    """Its options may follow the job, but none may be taken from the job's command."""

    def parse_args(self, context: Any, args: list[str]) -> list[str]:
        options = (each for each in self.params if not getattr(each, "is_flag", False))
        with_value = {name for each in options for name in each.opts if name.startswith("-")}
        words, plain = iter(args), 0
        for word in words:
            if word == "-" or not word.startswith("-"):
                plain += 1
            elif plain > 1:
                example = "`hocket exec 12 -- ls -l`"
                raise HocketError(f"for {word}, put -- before the command, as in {example}")
            elif word == "--":
                break
            elif word in with_value:
                next(words, None)
        return super().parse_args(context, args)


class _Group(_PlainFlags, TyperGroup): ...


def _print_version(asked: bool) -> None:
    if asked:
        typer.echo(f"hocket {__version__}")
        raise typer.Exit


def hocket(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    """Place training jobs, and time their bursts so that they take turns on the network."""


def build_app(arguments: Sequence[str]) -> typer.Typer:
    """The `hocket` command.

    Only the subcommand asked for is imported, so that it starts quickly.
    """
    commands = [
        (name, module, panel)
        for panel, modules in COMMANDS.items()
        for module, names in modules.items()
        for name in names
    ]
    asked_for = [command for command in commands if command[0] in arguments[:1]]
    app = typer.Typer(
        cls=_Group,
        callback=hocket,
        pretty_exceptions_enable=False,
        rich_markup_mode="markdown",
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    for name, module, panel in asked_for or commands:
        function = f"{name}_" if iskeyword(name) else name.replace("-", "_")
        command = getattr(import_module(f"hocket.cli.{module}"), function)
        if isinstance(command, typer.Typer):
            for each in command.registered_commands:
                each.cls = _Command
            app.add_typer(
                command, name=name, cls=_Group, no_args_is_help=True, rich_help_panel=panel
            )
        else:
            settings = {"allow_interspersed_args": name not in ENDS_WITH_A_COMMAND}
            kind = _Exec if name == "exec" else _Command
            add = app.command(name, cls=kind, rich_help_panel=panel, context_settings=settings)
            add(command)
    return app


def run(arguments: Sequence[str]) -> int:
    """Carry out one command line, and return its exit code."""
    try:
        return build_app(arguments)(arguments or ["--help"], "hocket", standalone_mode=False) or 0
    except typer.TyperException as error:
        advice = advice_for(arguments, getattr(error, "option_name", None))
        return _fail(advice or " ".join(error.format_message().split()), error.exit_code)
    except HocketError as error:
        return _fail(str(error), error.exit_code)
    except OSError as error:
        return _fail(f"{error.filename}: {error.strerror}" if error.filename else str(error), 1)
    except typer.Abort:
        return _fail("nothing was done", 1)


def _fail(message: str, exit_code: int) -> int:
    if message:
        complain(f"hocket: {printable(message)}")
    return exit_code


def main() -> None:
    sys.exit(run(sys.argv[1:]))
