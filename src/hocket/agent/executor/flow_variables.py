"""Tells a job's collective library how many flows to open. journal/more-flows.md has the sources.

The site's usual settings are those in the agent's own environment and in /etc/nccl.conf.
"""

import os
from pathlib import Path

from hocket.model.flow_settings import (
    GIVEN_VARIABLE,
    INTERFACES,
    QUEUE_PAIRS,
    SETTINGS,
    SOCKETS,
    THREADS,
    assigned_in,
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


def flow_variables(spread: Spread, ranks: int, code: str = "") -> dict[str, str]:
    settings = {name: os.environ[name] for name in SETTINGS if name in os.environ}
    if spread.factor > 1:
        settings |= _for_nccl(in_file(SITE_FILE) | settings, spread.factor, ranks)
        if INTERFACES not in assigned_in(code):  # perhaps for only some ranks, which would hang
            settings |= _for_gloo(spread, ranks)
    given = " ".join(f"{name}={value}" for name, value in settings.items())
    return settings | {GIVEN_VARIABLE: given} if given else {}


def _for_nccl(usual: dict[str, str], factor: int, ranks: int) -> dict[str, str]:
    """It never lowers a setting of the site's."""
    peers, per_thread = min(ranks, MOST_PEERS), count_in(usual, SOCKETS)
    most_pairs = min(MOST_QUEUE_PAIRS, QUEUE_PAIRS_FOR_PEERS // peers)
    counts = {QUEUE_PAIRS: min(most_pairs, factor * count_in(usual, QUEUE_PAIRS))}
    wanted = max(LEAST_THREADS, factor * count_in(usual, THREADS)) * per_thread
    sockets = min(wanted, MOST_SOCKETS, SOCKETS_FOR_PEERS // peers)
    if (threads := min(MOST_THREADS, sockets // per_thread)) >= LEAST_THREADS:
        counts |= {THREADS: threads, SOCKETS: sockets // threads}
    return {name: str(count) for name, count in counts.items() if count > count_in(usual, name)}


def _for_gloo(spread: Spread, ranks: int) -> dict[str, str]:
    usual = spread.interfaces.split(",")
    factor = min(spread.factor, MOST_GLOO_SOCKETS // (ranks * len(usual)))
    return {INTERFACES: ",".join(usual * factor)} if spread.interfaces and factor > 1 else {}
