"""Tells a job's collective library how many flows to open. journal/more-flows.md has the sources.

The site's usual settings are those in the agent's own environment and in /etc/nccl.conf.
"""

import os
from collections.abc import Container
from pathlib import Path

from hocket.model.flow_settings import (
    FOR_STEPS_VARIABLE,
    GIVEN_VARIABLE,
    INTERFACES,
    QUEUE_PAIRS,
    SETTINGS,
    SOCKETS,
    THREADS,
    as_words,
    count_in,
    in_file,
)
from hocket.model.messages import Spread

SITE_FILE = Path("/etc/nccl.conf")
MOST_THREADS, MOST_SOCKETS = 16, 64  # that NCCL takes
MOST_QUEUE_PAIRS = 16  # NCCL has room for 128, and makes these for each of up to 8 merged ports
LEAST_THREADS = 4  # NCCL's own default in one cloud, which must not be lowered
# In an all-to-all, NCCL opens about four connections for each peer, and any job may do one.
MOST_PEERS = 4096  # in such a group
QUEUE_PAIRS_FOR_PEERS = 16_384  # so 65,000 for a process, which is half of what a card holds
SOCKETS_FOR_PEERS = 1024  # so 4,000 for a process, most with a thread of their own
# Gloo connects every rank of a group to every other, also in a job that sends through NCCL.
MOST_GLOO_SOCKETS = 256  # of one process in one group


def flow_variables(
    spread: Spread, ranks: int, own: Container[str] = (), filed: Container[str] = ()
) -> dict[str, str]:
    """`own` are the variables that the job sets, perhaps for only some of its ranks.

    `filed` are those in its nccl.conf, which any variable would hide.
    """
    settings = {name: os.environ[name] for name in SETTINGS if name in os.environ}
    if spread.factor > 1:
        usual, peers = in_file(SITE_FILE) | settings, min(ranks, MOST_PEERS)
        counts = _for_rdma(usual, spread.factor, peers)
        if THREADS not in own and SOCKETS not in own:
            counts |= _for_sockets(usual, spread.factor, peers)
        settings |= {name: str(it) for name, it in counts.items() if it > count_in(usual, name)}
        if INTERFACES not in own:
            settings |= _for_gloo(spread, ranks)
    settings = {name: value for name, value in settings.items() if name not in filed}
    return settings | {GIVEN_VARIABLE: as_words(settings)} if settings else {}


def for_whole_steps(
    spread: Spread, ranks: int, own: Container[str], filed: Container[str]
) -> dict[str, str]:
    """For a command that runs once. Ranks that disagree hang, and it may start some by ssh.

    So it has the usual flows, and srun gives more only to a step that is on all its servers.
    """
    usual, more = (flow_variables(each, ranks, own, filed) for each in (Spread(), spread))
    return usual if more == usual else usual | {FOR_STEPS_VARIABLE: more[GIVEN_VARIABLE]}


def _for_rdma(usual: dict[str, str], factor: int, peers: int) -> dict[str, int]:
    most = min(MOST_QUEUE_PAIRS, QUEUE_PAIRS_FOR_PEERS // peers)
    return {QUEUE_PAIRS: min(most, factor * count_in(usual, QUEUE_PAIRS))}


def _for_sockets(usual: dict[str, str], factor: int, peers: int) -> dict[str, int]:
    per_thread = count_in(usual, SOCKETS)
    wanted = max(LEAST_THREADS, factor * count_in(usual, THREADS)) * per_thread
    sockets = min(wanted, MOST_SOCKETS, SOCKETS_FOR_PEERS // peers)
    threads = min(MOST_THREADS, sockets // per_thread)
    return {THREADS: threads, SOCKETS: sockets // threads} if threads >= LEAST_THREADS else {}


def _for_gloo(spread: Spread, ranks: int) -> dict[str, str]:
    usual = spread.interfaces.split(",")
    factor = min(spread.factor, MOST_GLOO_SOCKETS // (ranks * len(usual)))
    return {INTERFACES: ",".join(usual * factor)} if spread.interfaces and factor > 1 else {}
