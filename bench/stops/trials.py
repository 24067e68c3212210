"""Runs many trials side by side in one lab."""

import queue
import shutil
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from bench.stops.trial import Case, Result, Trial
from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from tests.agent.rig import has_cgroups


def run_trials(cases: Sequence[tuple[Case, bool]], folder: Path, at_once: int) -> Iterator[Result]:
    """Each case says whether it uses the library. Root gives every other server cgroups."""
    servers = at_once * max(case.servers for case, _ in cases)
    cluster = lab_cluster(1, servers, accelerators_per_server=1)
    lab = Lab(cluster, folder / "site", policy="best-fit", loopback=True, replicas=1)
    for server, agent in enumerate(lab.agents):
        agent.command.append("--ramp-up=0")
        if server % 2 and has_cgroups():
            agent.command.remove("--no-cgroups")
    clients = queue.SimpleQueue[Client]()

    def run(number: int) -> Result:
        client = clients.get()
        try:
            return Trial(lab, client, folder / str(number), *cases[number]).run()
        finally:
            clients.put(client)
            shutil.rmtree(folder / str(number), ignore_errors=True)

    with lab, ExitStack() as stack, ThreadPoolExecutor(at_once) as threads:
        for _ in range(at_once):
            clients.put(stack.enter_context(lab.client()))
        yield from threads.map(run, range(len(cases)))
