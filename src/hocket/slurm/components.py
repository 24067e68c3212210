"""Heterogeneous jobs. Each *component* is a part of a set, and the script runs in the first.

The others only serve its steps. A variable such as `SLURM_NTASKS_HET_GROUP_1` describes one
component. `srun` lays out a step there by reading those in place of the script's own.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from hocket.agent.shim.parts_file import PARTS_VARIABLE
from hocket.model.batch import OF_A_COMPONENT
from hocket.model.errors import HocketError
from hocket.model.flow_settings import FOR_STEPS_VARIABLE
from hocket.model.parts import MOST_PARTS
from hocket.slurm.commands import SRUN, check_one_component, overridden
from hocket.slurm.options import Options

# A component has these of the one before, unless it gives them itself.
_HANDED_ON = """account chdir comment distribution error exclude export job-name kill-on-bad-exit
    label mem nice no-kill no-requeue no-tap open-mode output priority propagate qos quiet requeue
    reservation signal time unbuffered wait"""

Step = tuple[int, Options, list[str]]  # a component, and the options and the command for it


def split(words: Sequence[str]) -> list[list[str]]:
    pieces: list[list[str]] = [[]]
    for word in words:
        (pieces.append([]) if word == ":" else pieces[-1].append(word))
    return pieces


def after(earlier: Options, own: Options) -> Options:
    return overridden({name: earlier[name] for name in _HANDED_ON.split() if name in earlier}, own)


def steps_of(arguments: Sequence[str]) -> list[Step]:
    """What an `srun` asks of each component, in the order of those."""
    if not (size := int(os.environ.get("HOCKET_HET_SIZE", 0))):
        options, command = SRUN.parse(arguments)
        check_one_component(command)
        if options.pop("het-group", "0") != "0":
            raise HocketError("--het-group works only in the script of a heterogeneous job")
        return [(0, options, command)]
    pieces, steps, options = [SRUN.parse(it) for it in split(arguments)], list[Step](), Options()
    for place, (own, _) in enumerate(pieces):
        options = after(options, own)
        command = next((later for _, later in pieces[place:] if later), [])
        groups = _groups(options.pop("het-group", str(place)), size)
        steps += ((group, options.copy(), command) for group in groups)
    if len({group for group, _, _ in steps}) < len(steps):
        raise HocketError("a step can use each component only once")
    return sorted(steps, key=lambda step: step[0])


def _groups(text: str, size: int) -> Iterator[int]:
    """Reads a list such as 0,2-3."""
    for item in text.strip("[]").split(","):
        first, _, last = item.partition("-")
        if not (item.isascii() and first.isdecimal() and (last or first).isdecimal()):
            raise HocketError(f"--het-group={text} is not a list such as 0,2-3")
        if not int(first) <= int(last or first) < min(size, MOST_PARTS):
            raise HocketError(f"--het-group={text} is not among this job's, 0 to {size - 1}")
        yield from range(int(first), int(last or first) + 1)


@contextmanager
def seen_from(group: int) -> Iterator[None]:
    """Meanwhile the variables describe this component. No other thread may be running."""
    before = dict(os.environ)
    if group:
        lines = Path(before[PARTS_VARIABLE]).read_text("utf-8").splitlines()
        if not any(line.startswith(f"{group} ") for line in lines):
            raise HocketError(f"component {group} has ended")
        if f"HOCKET_ADDRESSES{OF_A_COMPONENT}{group}" not in before:
            raise HocketError(f"component {group} has too many nodes for a step; make it the first")
        found = [name.rpartition(OF_A_COMPONENT) for name in before if OF_A_COMPONENT in name]
        names = {name for name, _, _ in found} - {"SLURM_JOB_ID", "HOCKET_JOB", "HOCKET_KEY"}
        for name in *names, "SLURM_JOB_GPUS", "SLURM_NODELIST", FOR_STEPS_VARIABLE:
            os.environ.pop(name, None)
            if (value := before.get(f"{name}{OF_A_COMPONENT}{group}")) is not None:
                os.environ[name] = value
    try:
        yield
    finally:
        if group:
            os.environ.clear()
            os.environ.update(before)
