"""The programs that an install puts on the PATH. This module needs only the standard library.

Hocket's dependencies come in extras, so a command may lack one. It then says which extra has it.
"""

import atexit
import gc
import io
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from hocket.site.slurm_names import SLURM_COMMANDS

# Every other command needs only `cli`.
COMMANDS_BY_EXTRA = {
    "agent": {"agent"},
    "scheduler": {"scheduler", "store", "init", "issue", "revoke"},
    "all": {"demo", "up", "down", "import", "workload", "simulate", "compare", "score"},
}

_STREAMS = "stdin", "stdout", "stderr"


def hocket() -> None:
    """Under another name, by way of a link, it is that command of Slurm's."""
    _fill_closed_streams()
    if sys.getfilesystemencoding() != "utf-8":  # a job would get other bytes than it was given
        os.execv(sys.executable, [sys.executable, "-X", "utf8", *sys.orig_argv[1:]])
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.encoding != "utf-8":
        sys.stdout.reconfigure(errors="replace")  # for other users' names of jobs
    if (name := sys.argv[0].rpartition("/")[2]) in SLURM_COMMANDS:
        _collect_seldom()
        with _needing("cli"):
            from hocket.slurm.main import run

            sys.exit(run(name, sys.argv[1:]))
    needs = (extra for extra, names in COMMANDS_BY_EXTRA.items() if names & set(sys.argv[1:2]))
    if (extra := next(needs, "cli")) == "cli":
        _collect_seldom()
    with _needing(extra):
        from hocket.cli.main import main

        main()


def emulate() -> None:
    with _needing("cli"):
        from hocket.lab.emulated.job import main

        main()


def _collect_seldom() -> None:
    """A command makes little garbage, and looking for it took a fifth of its time."""
    gc.set_threshold(100_000)
    atexit.register(gc.freeze)


def _fill_closed_streams() -> None:
    """Or a connection would get the number of one, and be read as input or written as output."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) < len(_STREAMS):
        os.set_inheritable(descriptor, True)
        stream = os.fdopen(descriptor, "w" if descriptor else "r", closefd=False)
        setattr(sys, _STREAMS[descriptor], stream)
    os.close(descriptor)


@contextmanager
def _needing(extra: str) -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        package = (error.name or "hocket").partition(".")[0]
        if package == "hocket":
            raise
        advice = f"pip install 'hocket[{extra}]'"
        sys.exit(f"hocket: this needs the `{extra}` extra, and {package} is missing: {advice}")
