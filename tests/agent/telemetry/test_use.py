"""Sampling real processes, and a made-up `nvidia-smi`."""

import asyncio
import shlex
import sys

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.telemetry import gpus
from hocket.agent.telemetry.gpus import GpuSample, GpuWatch
from tests.agent.fake_nvidia import uuid
from tests.agent.launches import launch
from tests.waiting import eventually

HURRIED = """
from hocket.agent import timeouts
timeouts.USE_SAMPLE_S = 0.5
from hocket.agent.telemetry import activity
activity.UNUSED_AFTER_S, activity.FIRST_REPORT_S, activity.USE_REPEATED_S = 2.0, 0.5, 1.0
"""
WORK = """
import time
held = b"x" * (200 << 20)
while time.process_time() < 1: pass
print("done", flush=True)
time.sleep(600)
"""


def latest(scheduler, job):
    return next((one.use for one in reversed(scheduler.uses) if one.job == job), None)


def test_use_is_reported_and_outlasts_the_agent(either_way, unstarted, scheduler):
    unstarted.program = HURRIED + unstarted.program
    unstarted.start(scheduler)
    ended = shlex.join([sys.executable, "-c", WORK.replace("600", "0").replace("done", "")])
    script = f"({ended} &) | cat; {shlex.join([sys.executable, '-c', WORK])}"
    scheduler.desire(task := replace(launch("1", script), slots=(0,)))
    eventually(lambda: "done" in scheduler.log("1"))
    eventually(lambda: (use := latest(scheduler, "1")) and use.unused and use.memory_mib >= 200)
    assert (before := latest(scheduler, "1")).unused == 1

    unstarted.kill()
    unstarted.start(scheduler)
    scheduler.uses.clear()
    assert eventually(lambda: latest(scheduler, "1")).quiet_s >= before.quiet_s
    scheduler.desire(replace(task, stop=True))
    scheduler.exit_of("1")
    ((_, _, totals),) = scheduler.status.consumed
    assert 1.9 < totals.cpu_s < 3.5 and 200 <= totals.peak_memory_mib < 300
    assert totals.unused_accelerator_s and not totals.sampled_gpu_s


def test_a_job_that_ends_between_samples_has_its_processor_time(agent, scheduler):
    spin = "import time\nwhile time.process_time() < 0.3: pass"
    scheduler.desire(launch("1", shlex.join([sys.executable, "-c", spin])))
    scheduler.exit_of("1")
    assert scheduler.status.consumed[0][2].cpu_s >= 0.28


def test_each_job_is_judged_by_its_own_gpus(unstarted, scheduler, nvidia):
    nvidia.has(0, 1, 2, 3)
    nvidia.reads(["0, 9", "97, 7000", "0, 400", "[N/A], 5"])
    unstarted.program = HURRIED + nvidia.in_an_agent + unstarted.program
    unstarted.devices, scheduler.desired = None, replace(scheduler.desired, accelerators=4)
    unstarted.start(scheduler)
    eventually(lambda: not scheduler.status.problem)
    slots = {"1": (0,), "2": (1, 2), "3": (3,)}
    scheduler.desire(*(replace(launch(job, "sleep 600"), slots=its) for job, its in slots.items()))

    def verdicts():
        uses = (latest(scheduler, job) for job in slots)
        return [use and (use.unused, use.working, use.unread, use.gpu_memory_mib) for use in uses]

    eventually(lambda: verdicts() == [(1, 0, 0, 9), (1, 1, 0, 7400), (0, 0, 1, 0)])


@pytest.mark.parametrize("ending", ["exec sleep 600", "echo GPU is lost; exit 15"])
def test_a_driver_that_hangs_or_fails_leaves_no_reading_and_is_asked_again(
    nvidia, monkeypatch, ending
):
    for name in "GPUS_SILENT_S", "GPUS_AGAIN_S", "GPUS_STALE_S":
        monkeypatch.setattr(gpus, name, 1.0)
    (works := nvidia.bin / "works").touch()
    nvidia.says("")
    (nvidia.bin / "nvidia-smi").write_text(
        f"#!/bin/sh\nwhile [ -e {works} ]; do echo '{uuid(0)}, 50, [N/A]'; sleep .1; done\n{ending}"
    )

    async def run():
        watch = GpuWatch()
        running = asyncio.create_task(watch.run(lambda: wanted))
        for expected, then in [(GpuSample(0.5, 0), works.unlink), (None, works.touch)] * 2:
            await asyncio.to_thread(eventually, lambda it=expected: watch.since(uuid(0), 0) == it)
            then()
        wanted.clear()
        await asyncio.to_thread(eventually, lambda: psutil.Process().children() == others)
        running.cancel()

    wanted, others = [True], psutil.Process().children()
    asyncio.run(run())


def test_gpus_are_read_though_output_is_buffered_and_others_are_lost_or_in_mig_mode(nvidia, caplog):
    lines = [
        "Unable to determine the device handle for GPU0000:17:00.0: Unknown Error",
        f"{uuid(1)}, [GPU is lost], [GPU is lost]",
        f"{uuid(2)}, [N/A], 13",
        f"{uuid(3)}, [Not Supported], 13",
        f"{uuid(0)}, 50, 7",
    ]
    nvidia.says("")
    (nvidia.bin / "nvidia-smi").write_text(
        f'#!/bin/sh\ncase "$*" in *loop*) exec sleep 600; esac\nprintf "%s\\n" {shlex.join(lines)}'
    )

    async def run():
        running = asyncio.create_task((watch := GpuWatch()).run(lambda: wanted))
        await asyncio.to_thread(eventually, lambda: len(watch._readings.get(uuid(0), ())) > 1)
        assert [watch.since(uuid(n), 0) for n in range(4)] == [(0.5, 7), None, None, None]
        wanted.clear()
        await asyncio.to_thread(eventually, lambda: psutil.Process().children() == others)
        running.cancel()

    wanted, others = [True], psutil.Process().children()
    asyncio.run(run())
    assert "Cannot tell" not in caplog.text
