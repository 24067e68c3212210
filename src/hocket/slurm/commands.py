"""Applies the table of options to what `sbatch` or `srun` was given."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Literal

from hocket.model import patterns
from hocket.model.errors import HocketError
from hocket.slurm import pyxis
from hocket.slurm.options import Options, Syntax, cannot_honour, opposite, option_of
from hocket.slurm.table import READ_BY_BOTH, SYNONYMS, TABLE, Treatment

UNKNOWN = "\0"  # in a word, stands for text that the shell will put there

_EXCLUSIVE = {"mem", "mem-per-cpu", "mem-per-gpu"}, {"cpus-per-task", "cpus-per-gpu"}
_RIVALS = *_EXCLUSIVE, *pyxis.RIVALS, {"requeue", "no-requeue"}, {"gres", "gpus-per-node"}
_ON = patterns.lazy(r"|yes|true|0*[1-9][0-9]*", re.IGNORECASE)


class Command:
    def __init__(self, name: Literal["sbatch", "srun"]) -> None:
        rows = [row for row in TABLE if getattr(row, name)]
        self.syntax = Syntax(" ".join(row.form for row in rows), pyxis.REPEATABLE, SYNONYMS)
        self.treatments: dict[str, Treatment] = {
            option_of(row.form).name: getattr(row, name) for row in rows
        }
        self.variables = {
            variable: option_of(row.form)
            for row in rows
            for variable in row.variables.split()
            if variable.startswith(READ_BY_BOTH)
            or variable.startswith("SBATCH_") == (name == "sbatch")
        }

    def parse(self, words: Sequence[str], mixed: bool = False) -> tuple[Options, list[str]]:
        """The options, and the other words. Refuses what the table refuses."""
        options, others = self.syntax.parse(words, mixed)
        for name, value in options.items():
            self._check(name, value, f"--{name}")
        return options, others

    def from_variables(
        self, environment: Mapping[str, str], given: Options, weaker: Iterable[str] = ()
    ) -> Options:
        """The options that the input variables stand for, apart from those that are `given`."""
        options: Options = {}
        for variable, option in self.variables.items():
            if option.name in given or (value := environment.get(variable)) is None:
                continue
            if option.value != "required" and _ON.fullmatch(value):
                value = ""
            elif option.value == "none" or value in (
                [""] if option.value == "required" else ["0", "no"]
            ):
                options |= pyxis.turned_off(option.name)
                continue
            self._check(option.name, value, variable)
            options[option.name] = value
            options.pop(opposite(option.name), None)
        has_container = {"container-image", "container-name"} & {*options, *given, *weaker}
        return options if has_container else pyxis.without(options)  # as defaults that are unused

    def check_together(self, options: Options) -> None:
        for group in _EXCLUSIVE:
            if len(both := sorted(group & options.keys())) > 1:
                raise HocketError(f"--{both[0]} and --{both[1]} are mutually exclusive")
        for name in options:
            if (needs := self.treatments[name].needs) and needs not in options:
                raise cannot_honour(f"--{name} without --{needs}")

    def notes(self, options: Options) -> Iterator[str]:
        for name, value in options.items():
            if (note := self.treatments[name].note) and value.lower() != "none":
                yield f"--{name} does nothing, since {note}."

    def _check(self, name: str, value: str, given_as: str) -> None:
        treatment = self.treatments[name]
        if treatment.kind == "refused":
            raise cannot_honour(given_as, treatment.note)
        if UNKNOWN not in value and not re.fullmatch(treatment.values, value, re.I | re.S):
            raise cannot_honour(f"{given_as}={value}")


SBATCH, SRUN = Command("sbatch"), Command("srun")


def overridden(earlier: Options, later: Options) -> Options:
    beaten = {name for rivals in _RIVALS if rivals & later.keys() for name in rivals}
    return {name: value for name, value in earlier.items() if name not in beaten} | later


def check_one_component(words: Sequence[str]) -> None:
    if ":" in words:
        raise cannot_honour(
            "`:` between commands", "that works only in the script of a heterogeneous job"
        )
