"""The entry point of Slurm's commands. Each is a link to `hocket`, which sees its name."""

import os
import signal
from collections.abc import Callable, Sequence
from importlib import import_module

from hocket.model.errors import HocketError, complain

_MODULES = {
    "scancel": "control",
    "scontrol": "control",
    "salloc": "login",
    "sacctmgr": "accounts",
    "sshare": "accounts",
}
_TABLES = "squeue", "sinfo"  # whose -h leaves out the header


def asks_for_help(name: str, arguments: Sequence[str]) -> bool:
    options = {"--help", "--usage", "--version", "-V", *["-h"] * (name not in _TABLES)}
    return not options.isdisjoint(arguments[:1])


def program(name: str) -> Callable[[Sequence[str]], int]:
    module = import_module(f"hocket.slurm.{_MODULES.get(name, name)}")
    return getattr(module, name)  # type: ignore[no-any-return]


def _options_of(name: str) -> str:
    from hocket.slurm.commands import SBATCH, SRUN  # the other commands start sooner without it

    treatments = (SBATCH if name == "sbatch" else SRUN).treatments
    honoured = sorted(f"--{option}" for option, it in treatments.items() if it.kind == "honoured")
    return "\n  ".join(["It honours these, as Slurm does:", *honoured])


def run(name: str, arguments: Sequence[str]) -> int:
    if asks_for_help(name, arguments):
        print(f"This is Hocket's {name}. Its options are listed in docs/batch-scripts.md.")
        if name in ("sbatch", "srun") and arguments[0] not in ("--version", "-V"):
            print(_options_of(name))
        return 0
    exit_code = 1
    try:
        return program(name)(arguments)
    except HocketError as error:
        message, exit_code = str(error), error.exit_code
    except BrokenPipeError:
        return 128 + signal.SIGPIPE
    except OSError as error:
        message = f"{error.filename}: {error.strerror}" if error.filename else str(error)
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    complain(f"{name}: error: {message}")
    own = os.environ.get("SLURM_EXIT_ERROR", "") if name in ("sbatch", "salloc", "srun") else ""
    return (int(own) % 256 or 1) if exit_code == 1 and own.isdecimal() else exit_code
