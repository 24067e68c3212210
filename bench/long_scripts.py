"""What a batch script of 1 MiB costs, beside a short one.

On the bare state machine: the bytes and processor time of the orders for a wide job, and for an
array that fills one server. With `--lab`, on a real site: how long a submission takes, and how long
another user's submissions take while one user sends different long scripts without a pause.
"""

import argparse
import base64
import json
import tempfile
import threading
import time
from pathlib import Path
from random import Random
from statistics import median

from bench.tiny import add_tiny
from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.batch import MOST_SCRIPT_BYTES, Batch
from hocket.model.bulky_specs import BulkySpecSender
from hocket.model.cluster import Cluster
from hocket.model.frames import frame
from hocket.model.peer_lists import PeerListSender
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import snapshot
from tests.scheduler.core.driver import Driver


def batch_job(size_bytes: int, accelerators: int, seed: int = 0, **fields: object) -> JobSpec:
    """Its text cannot be compressed much."""
    payload = base64.encodebytes(Random(seed).randbytes(size_bytes)).decode()
    script = f"#!/bin/bash\n: <<E\n{payload[: size_bytes - 40]}\nE\nsrun true\n"
    return JobSpec(("job.sh",), accelerators, process_per="job", batch=Batch(script), **fields)  # type: ignore[arg-type]


def told(site: Driver, servers: range, times: int) -> dict[str, float]:
    began_s, sent_bytes = time.process_time(), 0
    for server in servers:
        specs, peers = BulkySpecSender(), PeerListSender()
        for _ in range(times):
            news, rest = specs.split(desired(site.state, server))
            sent_bytes += sum(len(frame(each)) for each in (*news, *peers.split(rest)))
    took_s = time.process_time() - began_s
    stored_bytes = sum(map(len, snapshot.encode(site.state)))
    return {"sent_mb": sent_bytes / 1e6, "cpu_s": took_s, "snapshot_mb": stored_bytes / 1e6}


def wide(size_bytes: int, servers: int) -> dict[str, float]:
    site = Driver(Cluster.regular(servers // 8, 8))
    site.place(site.submit(batch_job(size_bytes, 8 * servers)), *range(servers))
    return told(site, range(servers), 3)


def array(size_bytes: int) -> dict[str, float]:
    site = Driver()
    job = site.submit(batch_job(size_bytes, 1, array="0-9999"))
    for index in range(8):
        site.place(f"{job}_{index}", 0, slots=(index,))
    return told(site, range(1), 100)


def beside_a_flood(lab: Lab, size_bytes: int, seconds: float) -> dict[str, float]:
    is_over, own_s, others_s = threading.Event(), list[float](), list[float]()

    def submit(client: Client, spec: JobSpec, times_s: list[float]) -> None:
        began_s = time.monotonic()
        job = client.submit(spec).job
        times_s.append(time.monotonic() - began_s)
        client.cancel(job)

    def flood(first_seed: int) -> None:
        with lab.client("flooder") as client:
            for seed in range(first_seed, first_seed + 10**6):
                if is_over.is_set():
                    return
                submit(client, batch_job(size_bytes, 1, seed, hold=True), own_s)

    for thread in (threads := [threading.Thread(target=flood, args=[n * 10**6]) for n in range(4)]):
        thread.start()
    with lab.client("other") as client:
        until_s = time.monotonic() + seconds
        while time.monotonic() < until_s:
            submit(client, JobSpec(("true",), hold=True), others_s)
    is_over.set()
    for thread in threads:
        thread.join()
    return {
        "scripts_a_second": len(own_s) / seconds,
        "own_ms": 1000 * median(own_s),
        "others_ms": 1000 * median(others_s),
        "others_worst_ms": 1000 * max(others_s),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=2048, help="of the wide job")
    parser.add_argument("--lab", type=float, default=0, metavar="SECONDS", help="of each flood")
    add_tiny(parser, servers=16)
    options, results = parser.parse_args(), {}
    for size_bytes in 1000, 65_000, MOST_SCRIPT_BYTES:
        found = {"wide": wide(size_bytes, options.servers), "array": array(size_bytes)}
        if options.lab:
            with (
                tempfile.TemporaryDirectory() as folder,
                Lab(
                    lab_cluster(1, 1),
                    Path(folder, "site"),
                    loopback=True,
                    users=["flooder", "other"],
                ) as lab,
            ):
                found["flood"] = beside_a_flood(lab, size_bytes, options.lab)
        results[size_bytes] = {
            f"{case}_{name}": round(it, 3)
            for case, own in found.items()
            for name, it in own.items()
        }
    print(json.dumps(results))


if __name__ == "__main__":
    main()
