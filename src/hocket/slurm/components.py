"""Heterogeneous jobs. Each *component* is a part of a set, and the script runs in the first.

The others only serve its steps. A variable such as `SLURM_NTASKS_HET_GROUP_1` describes one
component. `srun` gathers those into a `Component`, and lays out a step by that alone.
"""

import os
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from hocket.client.step_news import ComponentEnded, has_ended
from hocket.gate import job_servers
from hocket.model.batch import GPUS_VARIABLE, OF_A_COMPONENT
from hocket.model.errors import HocketError
from hocket.model.flow_settings import FOR_STEPS_VARIABLE
from hocket.model.parts import MOST_PARTS, split_label
from hocket.slurm.commands import SRUN, check_one_component, overridden
from hocket.slurm.options import Options

# A component has these of the one before, unless it gives them itself.
_HANDED_ON = """account chdir comment distribution error exclude export input job-name
    kill-on-bad-exit label mem nice no-kill no-requeue no-tap open-mode output priority propagate
    qos quiet requeue reservation signal time unbuffered wait"""
# These and Slurm's describe a component. Any other name with its ending is the user's own.
_OF_HOCKET = {
    f"HOCKET_{it}" for it in ["ATTEMPT", "SLOTS", "SERVER", "SERVERS", "ADDRESSES", "PORTS"]
}
_OF_HOCKET |= {GPUS_VARIABLE, "HOCKET_JOB"}
_OF_THE_SCRIPT = "SLURM_JOB_GPUS", "SLURM_NODELIST", FOR_STEPS_VARIABLE

EVERY_GROUP = "all"  # as a --het-group: all that have not ended, even if the job has but one

Step = tuple[int, Options, list[str]]  # a component, and the options and the command for it


class Component(NamedTuple):
    """Where a step runs. As it stands it is the caller's own job, or its own component."""

    part: int = 0
    own: Mapping[str, str] = {}
    replaced: frozenset[str] = frozenset()  # the caller's variables that are not true of it

    def as_seen_there(self, variables: Mapping[str, str]) -> dict[str, str]:
        kept = {name: it for name, it in variables.items() if name not in self.replaced}
        return kept | {name: it for name, it in self.own.items() if name in variables}

    @property
    def variables(self) -> Mapping[str, str]:
        """Those that the script would have if it ran there."""
        return self.as_seen_there(os.environ) | dict(self.own) if self.part else os.environ

    def listed(self, variable: str) -> list[str]:
        return self.own[variable].split(",") if self.part else job_servers.listed(variable)

    def check_is_there(self) -> None:
        if self.part and has_ended(self.part):
            raise ComponentEnded(self.part)


def component(index: int) -> Component:
    if not index:
        return Component()
    Component(index).check_is_there()
    if f"HOCKET_ADDRESSES{OF_A_COMPONENT}{index}" not in os.environ:
        raise HocketError(f"component {index} has too many nodes for a step; make it the first")
    found = {name.rpartition(OF_A_COMPONENT)[0] for name in os.environ}
    names = {it for it in found if it.startswith("SLURM_") or it in _OF_HOCKET} - {"SLURM_JOB_ID"}
    its = {name: f"{name}{OF_A_COMPONENT}{index}" for name in names}
    own = {name: os.environ[it] for name, it in its.items() if it in os.environ}
    return Component(index, own, frozenset({*names, *_OF_THE_SCRIPT}))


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
        if options.pop("het-group", "0") not in ("0", EVERY_GROUP):
            raise HocketError("--het-group works only in the script of a heterogeneous job")
        return [(0, options, command)]
    pieces, steps, options = [SRUN.parse(it) for it in split(arguments)], list[Step](), Options()
    for place, (own, _) in enumerate(pieces):
        options = after(options, own)
        command = next((later for _, later in pieces[place:] if later), [])
        groups = _groups(_take_groups(options, size) or str(place), size)
        steps += ((group, options.copy(), command) for group in groups)
    if len({group for group, _, _ in steps}) < len(steps):
        raise HocketError("a step can use each component only once")
    return sorted(steps, key=lambda step: step[0])


def _take_groups(options: Options, size: int) -> str | None:
    """A `--jobid` that names one component, as 12+1 or 13 does, says the same as `--het-group`."""
    groups, (job, index) = options.pop("het-group", None), split_label(options.get("jobid", ""))
    first = int(os.environ["HOCKET_JOB"])
    others = {str(first + it): str(it) for it in range(index is None, size)}
    if job in others and index in (None, int(others[job])):
        del options["jobid"]
        return others[job]
    if groups == "":
        raise HocketError("--het-group is empty")
    return groups


def _groups(text: str, size: int) -> Iterator[int]:
    """Reads a list such as 0,2-3."""
    if text == EVERY_GROUP:
        yield from (index for index in range(size) if not (index and has_ended(index)))
        return
    for item in text.strip("[]").split(","):
        first, _, last = item.partition("-")
        if not (item.isascii() and first.isdecimal() and (last or first).isdecimal()):
            raise HocketError(f"--het-group={text} is not a list such as 0,2-3")
        if not int(first) <= int(last or first) < min(size, MOST_PARTS):
            raise HocketError(f"--het-group={text} is not among this job's, 0 to {size - 1}")
        yield from range(int(first), int(last or first) + 1)
