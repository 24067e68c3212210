"""Whether a job of one server may meet other jobs, by the number of nodes that its launcher wants.

Such a job needs the real ports; see `agent.executor.usual_ports`. A wrong yes only leaves it those.
"""

from collections.abc import Iterable
from functools import lru_cache

from hocket.model import patterns
from hocket.model.spec import JobSpec

MEETS_VARIABLE = "HOCKET_MEETS_OTHER_JOBS"

_MOST_LETTERS = 256  # of a count, since each default within it is read anew
_NODES = patterns.lazy(r"""(?:--nnodes|--num[-_]machines|PET_NNODES(?==))[=\s]+["']?([^\s"';)]+)""")
_ASSIGNMENT = patterns.lazy(r"""\b(\w+)=["']?([^\s"';]*)""")
_VARIABLE = patterns.lazy(r"\$\{?(\w+)(?::?[-=]([^}]*))?\}?")  # with its default
_OWN_COUNT = patterns.lazy(
    r"1(:1)?|\$\{?(SLURM_(NNODES|JOB_NUM_NODES)|GROUP_WORLD_SIZE|PET_NNODES)\b.*"
)


@lru_cache(1)  # for the elements of an array
def _read(text: str) -> tuple[frozenset[str], frozenset[tuple[str, str]]]:
    return frozenset(_NODES.findall(text)), frozenset(_ASSIGNMENT.findall(text))


def may_meet_other_jobs(spec: JobSpec, scripts: Iterable[str] = ()) -> bool:
    """`scripts` has the text of those that it runs, which only its submitter can read."""
    if spec.part:
        return True
    env = spec.whole_env
    named, assignments = _read("\n".join([spec.code, *scripts]))
    counts = {*named, env.get("PET_NNODES", "1")}
    values: dict[str, set[str]] = {}
    for name, value in *env.items(), *assignments:
        values.setdefault(name, set()).add(value)
    followed: set[str] = set()
    while counts:
        if _OWN_COUNT.fullmatch(count := counts.pop()):
            continue
        if len(count) > _MOST_LETTERS or not (variable := _VARIABLE.fullmatch(count)):
            return True
        name, default = variable.groups()
        if name not in values and not default:
            return True
        counts |= {default} if default else set()
        counts |= set() if name in followed else values.get(name, set())
        followed.add(name)
    return "1" in values.get(MEETS_VARIABLE, ())
