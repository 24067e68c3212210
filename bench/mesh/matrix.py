"""The matrix that the scheduler has from a job's report or taps, against its sockets' counters."""

import re
import subprocess
from collections import Counter

from bench.matrices import agreement, matrix_of
from bench.mesh.jobs import WARM_UP_STEPS, submit, tap_gloo, unseen_lab
from bench.torch import next_steps_ms
from hocket.lab import wiring
from hocket.lab.fabric import tool
from hocket.lab.lab import Lab

PROCESSES = 2  # on each server
JOBS = {  # servers, and options
    "hsdp": (4, "hsdp --heavy=4"),
    "hsdp_strided": (4, "hsdp --heavy=4 --strided"),
    "pipeline": (4, "pipeline --heavy=2"),
    "pipeline_strided": (4, "pipeline --heavy=2 --strided"),
}


def run(seed: int, steps: int, tapped: bool = False) -> dict[str, float]:
    """Runs the jobs one after another, and compares each one's two matrices."""
    figures = {}
    with unseen_lab(2, 2, accelerators=PROCESSES) as (lab, client):
        if tapped:
            tap_gloo(client, holding=False)
        for name, (servers, options) in JOBS.items():
            job = submit(client, servers, f"{options} --seed={seed}" + " --unmodified" * tapped)
            next_steps_ms(client, [job], WARM_UP_STEPS)
            before = _acknowledged(lab)
            next_steps_ms(client, [job], steps)
            sent = _acknowledged(lab) - before
            figures[name] = agreement(matrix_of(client.flows(job).outflows), sent)
            client.cancel(job)
            client.wait(job)
    return figures


def _acknowledged(lab: Lab) -> Counter[tuple[int, int]]:
    """The bytes of every open connection from one server to another, as `ss` gives them."""
    assert lab.fabric
    servers = {wiring.address(server): server for server in range(lab.cluster.servers)}
    sent = Counter[tuple[int, int]]()
    for source in servers.values():
        command = [*lab.fabric.enter(f"server{source}"), tool("ss"), "-tinOH"]
        listing = subprocess.check_output(command, text=True)
        for address, count in re.findall(r".*[ :]([\d.]+)\]?:\d+ .*bytes_acked:(\d+)", listing):
            if (destination := servers.get(address, source)) != source:
                sent[source, destination] += int(count)
    return sent
