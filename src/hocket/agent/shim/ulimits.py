"""The soft limits that `srun` passes on to its tasks, in variables, as Slurm does.

One that is above a server's hard limit becomes that.
"""

import re
import resource
from collections.abc import Iterator, Mapping
from contextlib import suppress

# For each, its letters in the `ulimit` of one shell or another, and its unit there.
_KINDS = {
    "CORE": ("c", 512),
    "CPU": ("t", 1),
    "FSIZE": ("f", 512),
    "MEMLOCK": ("l", 1024),
    "NOFILE": ("n", 1),
    "NPROC": ("up", 1),
    "STACK": ("s", 1024),
    "DATA": ("d", 1024),
    "AS": ("v", 1024),
}
_VALUE = re.compile(r"-1|[0-9]{1,18}")


def limit_variables() -> dict[str, str]:
    return {f"SLURM_RLIMIT_{kind}": str(resource.getrlimit(_number(kind))[0]) for kind in _KINDS}


def apply_limits(variables: Mapping[str, str]) -> None:
    """Before a launcher it does nothing, since there the variables have other names."""
    for kind, soft in _asked(variables):
        hard = resource.getrlimit(_number(kind))[1]
        try:
            resource.setrlimit(_number(kind), (soft, hard))
        except ValueError:
            with suppress(ValueError):
                resource.setrlimit(_number(kind), (hard, hard))


def ulimit_commands(variables: Mapping[str, str]) -> str:
    """The same for a shell."""
    lines = []
    for kind, soft in _asked(variables):
        letters, unit = _KINDS[kind]
        values = "unlimited" if soft < 0 else soft // unit, '"$(ulimit -H -{})"'
        tries = (f"ulimit -S -{one} {value}".format(one) for one in letters for value in values)
        lines.append(f"{{ {' || '.join(tries)}; }} 2>/dev/null\n")
    return "".join(lines)


def _asked(variables: Mapping[str, str]) -> Iterator[tuple[str, int]]:
    for kind in _KINDS:
        if _VALUE.fullmatch(value := variables.get(f"SLURM_RLIMIT_{kind}", "")):
            yield kind, int(value)


def _number(kind: str) -> int:
    return int(getattr(resource, f"RLIMIT_{kind}"))
