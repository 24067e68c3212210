"""How quick steps are, and what one user's flood of them costs another user on the same server."""

import argparse
import json
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psutil

from bench.tiny import add_tiny
from hocket.client import Client, JobSpec
from hocket.client.steps import Output, Step, StepSpec, Window
from hocket.lab.lab import Lab, lab_cluster

FLOOD_STEPS = 64

_FROM_INSIDE = """
import sys, time
from hocket.client.inside import start_step
from hocket.client.steps import StepSpec
began_s = time.monotonic()
events = list(start_step(1, StepSpec(("head", "-c", sys.argv[1], "/dev/zero"))).events())
assert sum(len(each.data) for each in events[:-1]) == int(sys.argv[1])
print(time.monotonic() - began_s)
"""


def measure(folder: Path, samples: int, size_mb: int) -> dict[str, object]:
    lab = Lab(
        lab_cluster(2, 1, link_gbps=10),
        folder / "site",
        policy="best-fit",
        users=["alice", "mallory"],
    )
    with lab, lab.client("alice") as alice, lab.client("mallory") as mallory:
        figures: dict[str, object] = {"inside_mb_per_s": _inside_mb_per_s(alice, size_mb)}
        job, neighbour = _running(alice), _running(mallory)
        assert alice.status(job).tasks[0].server == mallory.status(neighbour).tasks[0].server
        began_s = time.monotonic()
        zeros = StepSpec(("head", "-c", str(size_mb * 10**6), "/dev/zero"))
        assert _drain(alice.start_step(job, zeros)) == size_mb * 10**6
        figures["mb_per_s"] = round(size_mb / (time.monotonic() - began_s), 1)
        figures["quiet"] = _latencies_ms(alice, job, samples)
        logs = [agent.log.read_text().count("Connected to") for agent in lab.agents]
        with _flood(mallory, neighbour):
            figures["flooded"] = _latencies_ms(alice, job, samples)
            shims = [each for each in lab.processes() if _is_shim(each)]
            figures["shim_mib"] = sorted(round(each.memory_info().rss / 2**20) for each in shims)
        now = [agent.log.read_text().count("Connected to") for agent in lab.agents]
        return figures | {"agents_reconnected": sum(now) - sum(logs)}


def _inside_mb_per_s(client: Client, size_mb: int) -> float:
    command = sys.executable, "-c", _FROM_INSIDE, str(size_mb * 10**6)
    job = client.submit(JobSpec(command, 16, process_per="job")).job
    log = b"".join(page.data for page in client.follow_log(job))
    return round(size_mb / float(log), 1)


def _running(client: Client) -> str:
    job = client.submit(JobSpec(("sleep", "3600"))).job
    while client.status(job).state != "running":
        time.sleep(0.1)
    return job


def _drain(step: Step) -> int:
    return sum(len(event.data) for event in step.events() if isinstance(event, Output))


def _is_shim(process: psutil.Process) -> bool:
    return process.name().startswith("python") and "hocket.agent.shim.shim" in process.cmdline()


def _latencies_ms(client: Client, job: str, samples: int) -> dict[str, list[int]]:
    """The median and the worst: of a keystroke's echo, a whole short step, and a status."""

    def sample(action: Callable[[], object]) -> list[int]:
        times_ms = []
        for _ in range(samples):
            began_s = time.monotonic()
            action()
            times_ms.append(1000 * (time.monotonic() - began_s))
        return [round(statistics.median(times_ms)), round(max(times_ms))]

    with (
        client.start_step(job, StepSpec(("cat",), terminal=Window(24, 80))) as terminal,
        ThreadPoolExecutor(1) as reader,
    ):
        echoes = terminal.events()
        echo_ms = sample(lambda: (reader.submit(next, echoes), terminal.write(b"x"))[0].result())
    return {
        "echo_ms": echo_ms,
        "step_ms": sample(lambda: _drain(client.start_step(job, StepSpec(("true",))))),
        "status_ms": sample(lambda: client.status(job)),
    }


@contextmanager
def _flood(client: Client, job: str) -> Iterator[None]:
    steps = [client.start_step(job, StepSpec(("yes",))) for _ in range(FLOOD_STEPS)]
    with ThreadPoolExecutor(FLOOD_STEPS) as readers:
        readers.map(_drain, steps)
        try:
            yield
        finally:
            for step in steps:
                step.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=100)
    parser.add_argument("--size-mb", type=int, default=30)
    add_tiny(parser, samples=2, size_mb=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(measure(Path(scratch), options.samples, options.size_mb)))


if __name__ == "__main__":
    main()
