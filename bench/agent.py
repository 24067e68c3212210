"""What a real agent and its gates cost: memory, processor time, time to start, time in a loop.

The replicas are the tests' stand-ins, over real TLS, so the figures are the agent's alone.
"""

import argparse
import json
import random
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

import psutil

from bench.tiny import add_tiny
from hocket.model.plan import Plan, Turns
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, make_site
from tests.waiting import eventually

SLOTS = 8
MIB = 1 << 20

# Compute sleeps and then sweeps the processor's caches, so the gate always runs cold.
LOOPING_JOB = """
import sys, time
from hocket.gate import Gate
gate, memory = Gate(), bytearray(64 << 20)
for _ in range(int(sys.argv[1])):
    time.sleep(0.05 if gate.timing.period_ms else 0.09)
    memory.find(1)
    before_s = time.perf_counter()
    with gate.burst(1000):
        pass
    after_s = time.perf_counter()
    loop = gate.last_loop
    print((after_s - before_s) * 1e6 - loop.hold_ms * 1000, loop.drift_ms * 1000)
"""
PERIOD_MS = 100


def percentile(values: Sequence[float], share: float) -> float:
    return round(sorted(values)[int(share * (len(values) - 1))], 1)


def measure_starts(scheduler: Scheduler, jobs: int) -> dict[str, float]:
    """The time from a launch's commit until the last of its processes runs."""
    delays_ms = []
    for job in map(str, range(jobs)):
        slots = tuple(range(random.choice((1, 1, 2, SLOTS))))
        committed_s = time.time()
        scheduler.desire(launch(job, command=("date", "+%s.%N"), slots=slots))
        assert scheduler.exit_of(job).code == 0
        started_s = [float(line) for line in scheduler.log(job).split()]
        assert len(started_s) == len(slots)
        delays_ms.append((max(started_s) - committed_s) * 1000)
    return {"start_p50_ms": percentile(delays_ms, 0.5), "start_p99_ms": percentile(delays_ms, 0.99)}


def measure_steady(scheduler: Scheduler, agent: psutil.Process, seconds: int) -> dict[str, float]:
    """A full server: one job on each slot, all reporting, and every other one timed."""
    loops = (seconds + 10) * 1000 // PERIOD_MS
    command = (sys.executable, "-c", LOOPING_JOB, str(loops))
    plans = [
        Plan(Turns(PERIOD_MS, n * PERIOD_MS / SLOTS, 5) if n % 2 else None) for n in range(SLOTS)
    ]
    jobs = [launch(f"steady{n}", command=command, slots=(n,), plan=plans[n]) for n in range(SLOTS)]
    scheduler.desire(*jobs)
    eventually(lambda: len({each.job for each in scheduler.measurements}) == SLOTS)
    agent.cpu_percent()
    time.sleep(seconds)
    figures = {
        "agent_cpu_percent": agent.cpu_percent(),
        "agent_mib": round(agent.memory_info().rss / MIB, 1),
        "shim_mib": round(max(each.memory_full_info().uss for each in agent.children()) / MIB, 1),
    }
    assert all(scheduler.exit_of(job.job).code == 0 for job in jobs)
    free, timed = jobs[::2], jobs[1::2]
    for name, some, column in ("gate", timed, 0), ("gate_free", free, 0), ("oversleep", timed, 1):
        lines = [line for job in some for line in scheduler.log(job.job).splitlines()[1:]]
        values_us = [float(line.split()[column]) for line in lines]
        figures[f"{name}_p50_us"] = percentile(values_us, 0.5)
        figures[f"{name}_p99_us"] = percentile(values_us, 0.99)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--starts", type=int, default=200)
    parser.add_argument("--seconds", type=int, default=30, help="of steady running")
    add_tiny(parser, starts=3, seconds=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = make_site(Path(folder, "site"))
        with (
            closing(Scheduler(site)) as scheduler,
            closing(AgentProcess(site, Path(folder, "data"))) as agent,
        ):
            agent.start(scheduler)
            assert agent.process
            figures = measure_starts(scheduler, options.starts)
            figures |= measure_steady(scheduler, psutil.Process(agent.process.pid), options.seconds)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
