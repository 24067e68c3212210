"""Keeps Slurm's long lists of hosts out of srun's requests.

Every shim knows its job's hosts. So srun sends such a list as node ranks, such as `@[0-16383]`, and
the shim writes the names again.
"""

from collections.abc import Sequence
from functools import lru_cache

from hocket.model import hostlist

NODE_LISTS = "SLURM_JOB_NODELIST", "SLURM_NODELIST", "SLURM_STEP_NODELIST"
MOST_PLAIN_LETTERS = 1024
_MARK = "@"  # no host's name begins so


def as_node_ranks(names: str, hosts: Sequence[str]) -> str:
    """A list that the script has filled with anything but the job's hosts stays as it is."""
    node_ranks = {host: str(node_rank) for node_rank, host in enumerate(hosts)}
    try:
        return _MARK + hostlist.compress(node_ranks[name] for name in hostlist.expand(names))
    except (KeyError, ValueError):
        return names


def with_names(variables: dict[str, str], servers_text: str) -> dict[str, str]:
    """A step's variables with hosts for node ranks. A list too long for a variable is left out."""
    named = dict(variables)
    for name in NODE_LISTS:
        if named.get(name, "").startswith(_MARK):
            named[name] = _names(named[name], servers_text)
            if len(named[name]) > hostlist.MOST_LETTERS:
                del named[name]
    return named


@lru_cache(4)
def _names(node_ranks: str, servers_text: str) -> str:
    hosts = servers_text.split()[1::3]  # see `gate.job_servers`
    try:
        return hostlist.compress(hosts[int(each)] for each in hostlist.expand(node_ranks[1:]))
    except (IndexError, ValueError):
        return node_ranks
