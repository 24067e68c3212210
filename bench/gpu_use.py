"""What an agent sees of a job's use of a real GPU, with default settings. It takes 4 minutes.

On a lab of one server, a job loads, computes on the GPU, computes half of the time, and then sleeps
with its memory held. It must be named only then. It fails if any check does. It needs PyTorch.
"""

import json
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import psutil
from msgspec.structs import asdict, replace

from hocket.agent.checks.nvidia import PROGRAM
from hocket.model.use import JobTotals
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, make_site
from tests.waiting import eventually

BUSY_S = 20 + 20 / 2
JOB = """
import time, torch
held = torch.ones(2**30, device="cuda")
square = torch.randn(4096, 4096, device="cuda")
def work(seconds):
    end = time.time() + seconds
    while time.time() < end:
        (square @ square).sum().item()
work(20)
for _ in range(100):
    work(0.1)
    time.sleep(0.1)
print("asleep", flush=True)
time.sleep(600)
"""


def measure(folder: Path) -> dict[str, object]:
    (program := folder / "job.py").write_text(JOB)
    site = make_site(folder / "site")
    with closing(Scheduler(site)) as scheduler, closing(AgentProcess(site, folder / "d")) as agent:
        agent.devices, agent.cgroups = None, False
        scheduler.desired = replace(scheduler.desired, accelerators=1)
        agent.start(scheduler)
        print(eventually(lambda: scheduler.status), flush=True)
        eventually(lambda: scheduler.status and not scheduler.status.problem)
        scheduler.desire(task := replace(launch("1", f"{sys.executable} {program}"), slots=(0,)))
        while "asleep" not in scheduler.log("1"):
            assert not ((seen := scheduler.task("1")) and seen.exit), scheduler.log("1")
            time.sleep(1)
        at_work, asleep_s = [one.use for one in scheduler.uses], time.monotonic()
        while not scheduler.uses[-1].use.unused and time.monotonic() < asleep_s + 300:
            time.sleep(1)
        named_s, last = time.monotonic() - asleep_s, scheduler.uses[-1].use
        scheduler.desire(replace(task, stop=True))
        totals = eventually(lambda: scheduler.status and scheduler.status.consumed)[0][2]
        time.sleep(5)
        assert agent.process
        left = [one.name() for one in psutil.Process(agent.process.pid).children()]
    print(*scheduler.uses, sep="\n")
    checks = {
        "seen at work": any(use.working for use in at_work),
        "not named at work": not any(use.unused for use in at_work),
        "always read": not any(one.use.unread for one in scheduler.uses),
        "named asleep": last.unused == 1,
        "its memory": 4096 <= last.gpu_memory_mib < 8192,
        "its busy time": 0.8 * BUSY_S < totals.busy_gpu_s < 1.2 * BUSY_S,
        "the driver is left alone afterwards": PROGRAM not in left,
    }
    figures = {"named_after_s": round(named_s), "busy_gpu_s": round(totals.busy_gpu_s, 1)}
    failed = [name for name, holds in checks.items() if not holds]
    return {**figures, **asdict(JobTotals.of(totals)), "failed": failed}


def check() -> None:
    with tempfile.TemporaryDirectory() as folder:
        print(json.dumps(found := measure(Path(folder))), flush=True)
    if found["failed"]:
        sys.exit(1)
