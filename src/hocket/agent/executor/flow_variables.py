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
    count_in,
    in_file,
)
from hocket.model.messages import Spread

SITE_FILE = Path("/etc/nccl.conf")
MOST_QUEUE_PAIRS, MOST_THREADS, MOST_SOCKETS = 128, 16, 64  # that NCCL takes
LEAST_THREADS = 4  # NCCL's own default in one cloud, which must not be lowered
# Gloo connects every rank of a group to every other, also in a job that sends through NCCL.
MOST_GLOO_SOCKETS = 256  # of one process in one group


def flow_variables(spread: Spread, ranks: int) -> dict[str, str]:
    settings = {name: os.environ[name] for name in SETTINGS if name in os.environ}
    if spread.factor > 1:
        settings |= _for_nccl(in_file(SITE_FILE) | settings, spread.factor)
        settings |= _for_gloo(spread, ranks)
    given = " ".join(f"{name}={value}" for name, value in settings.items())
    return settings | {GIVEN_VARIABLE: given} if given else {}


def _for_nccl(usual: dict[str, str], factor: int) -> dict[str, str]:
    threads = factor * count_in(usual, THREADS)
    counts = {
        QUEUE_PAIRS: min(MOST_QUEUE_PAIRS, factor * count_in(usual, QUEUE_PAIRS)),
        THREADS: min(MOST_THREADS, max(LEAST_THREADS, threads)),
    }
    if threads > MOST_THREADS:
        counts[SOCKETS] = -(-min(MOST_SOCKETS, threads * count_in(usual, SOCKETS)) // MOST_THREADS)
    return {name: str(count) for name, count in counts.items()}


def _for_gloo(spread: Spread, ranks: int) -> dict[str, str]:
    usual = spread.interfaces.split(",")
    factor = min(spread.factor, MOST_GLOO_SOCKETS // (ranks * len(usual)))
    return {INTERFACES: ",".join(usual * factor)} if spread.interfaces and factor > 1 else {}
