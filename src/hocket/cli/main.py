"""The entry point, which gathers every command under `hocket` and prints failures as sentences."""

import signal
import sys
from collections.abc import Sequence
from importlib import import_module
from keyword import iskeyword

import click

from hocket import __version__
from hocket.cli.hints import advice_for
from hocket.cli.signatures import Command, write_panels
from hocket.model.errors import HocketError, complain
from hocket.model.words import printable

# By help panel, then by module: the functions, or the groups, that are commands.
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
        "audit": ["audit"],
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
    "Try it": {"lab": ["demo", "up", "down"], "trial": ["trial"]},
    "Simulate": {
        "import_log": ["import"],
        "simulate": ["workload", "faults", "simulate", "compare", "score"],
    },
}
ENDS_WITH_A_COMMAND = {"submit", "shell"}  # whose options must not be mistaken for ours


class _Exec(Command):
    """Its options may follow the job, but none may be taken from the job's command."""

    def parse_args(self, context: click.Context, args: list[str]) -> list[str]:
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


_PLACES = {
    name: (panel, module)
    for panel, modules in COMMANDS.items()
    for module, names in modules.items()
    for name in names
}


class _Hocket(click.Group):
    """Only the subcommand asked for is imported, so that it starts quickly."""

    def list_commands(self, context: click.Context) -> list[str]:
        return list(_PLACES)

    def get_command(self, context: click.Context, name: str) -> click.Command | None:
        if name not in _PLACES:
            if context.resilient_parsing:  # as when a shell completes a word
                return None
            raise click.exceptions.NoSuchCommand(name, possibilities=_PLACES, ctx=context)
        function = f"{name}_" if iskeyword(name) else name.replace("-", "_")
        found = getattr(import_module(f"hocket.cli.{_PLACES[name][1]}"), function)
        if isinstance(found, click.Group):
            return found
        kind = _Exec if name == "exec" else Command
        return kind(found, name, allow_interspersed_args=name not in ENDS_WITH_A_COMMAND)

    def format_commands(self, context: click.Context, formatter: click.HelpFormatter) -> None:
        panels: dict[str, list[tuple[str, str]]] = {panel: [] for panel in COMMANDS}
        for name, (panel, _) in _PLACES.items():
            if command := self.get_command(context, name):
                panels[panel].append((name, (command.help or "").partition("\n\n")[0]))
        write_panels(formatter, panels)


@click.group(
    cls=_Hocket, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100}
)
@click.version_option(__version__, message="hocket %(version)s")
def hocket() -> None:
    """Place training jobs, and time their bursts so that they take turns on the network."""


def run(arguments: Sequence[str]) -> int:
    """Carry out one command line, and return its exit code."""
    try:
        return hocket(arguments or ["--help"], "hocket", standalone_mode=False) or 0
    except click.exceptions.NoArgsIsHelpError as error:
        click.echo(error.message)
        return error.exit_code
    except click.ClickException as error:
        advice = advice_for(arguments, getattr(error, "option_name", None))
        return _fail(advice or " ".join(error.format_message().split()), error.exit_code)
    except HocketError as error:
        return _fail(str(error), error.exit_code)
    except OSError as error:
        return _fail(f"{error.filename}: {error.strerror}" if error.filename else str(error), 1)
    except click.Abort as abort:
        if abort.__cause__:  # it was no question that ended it, so anything may have been done
            return 128 + signal.SIGINT
        return _fail("nothing was done", 1)


def _fail(message: str, exit_code: int) -> int:
    if message:
        complain(f"hocket: {printable(message)}")
    return exit_code


def main() -> None:
    sys.exit(run(sys.argv[1:]))
