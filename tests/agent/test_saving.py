"""Real processes that are told to save a checkpoint."""

import sys
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit, Launch, Peer
from hocket.site.create import local_replicas
from tests.agent.launches import launch
from tests.agent.rig import Scheduler
from tests.installed import needs
from tests.waiting import eventually

pytestmark = pytest.mark.usefixtures("agent")

# Like a trainer, it fails if its data loader has died, and takes longer to save than its grace.
TRAINER = """import subprocess, time
from hocket.gate.saving import SaveSignal
loader, time_to_save = subprocess.Popen(["sleep", "600"]), SaveSignal()
print("ready")
while not time_to_save(): time.sleep(0.01)
time.sleep(0.3)
assert loader.poll() is None
print("saved")"""
LIGHTNING = """import sys, lightning, torch
from hocket.gate.lightning_saving import SaveOnSignal
class Model(lightning.LightningModule):
    def __init__(self): super().__init__(); self.layer = torch.nn.Linear(1, 1)
    def configure_optimizers(self): return torch.optim.SGD(self.parameters())
    def training_step(self, batch): print("ready"); return self.layer(batch).sum()
lightning.Trainer(
    accelerator="cpu", devices=2, max_epochs=-1, logger=False, enable_checkpointing=False,
    enable_progress_bar=False, accumulate_grad_batches=2, callbacks=[SaveOnSignal(sys.argv[1])],
).fit(Model(), torch.utils.data.DataLoader(torch.ones(1000, 1)))"""
DEAF = "trap '' TERM; echo ready; sleep 600"


def tell_to_save(scheduler: Scheduler, *launches: Launch) -> None:
    scheduler.desire(*launches)
    eventually(lambda: all("ready" in scheduler.log(each.job) for each in launches))
    scheduler.desire(*(replace(each, stop=True, save=True) for each in launches))


def test_a_job_gets_its_signal_and_its_time_to_save_also_under_a_shell(
    scheduler: Scheduler,
) -> None:
    options: dict[str, Any] = {"stoppable": True, "grace_s": 0, "warning_signal": "SIGUSR2"}
    direct = launch("1", command=(sys.executable, "-c", TRAINER), **options)
    wrapped = launch("2", f"{sys.executable} -c '{TRAINER}'; true", slots=(1,), **options)
    tell_to_save(scheduler, direct, wrapped)
    assert scheduler.exit_of("1") == Exit("exited", 0, save="in_time")
    assert scheduler.exit_of("2").save == "in_time"
    assert scheduler.log("1") == scheduler.log("2") == "ready\nsaved\n"


def test_a_job_that_ignores_its_signal_is_killed_and_sooner_if_it_is_cancelled(
    scheduler: Scheduler,
) -> None:
    brief = launch("1", DEAF, stoppable=True, save_limit_s=0.2)
    patient = launch("2", DEAF, slots=(1,), stoppable=True, save_limit_s=3600, grace_s=0)
    tell_to_save(scheduler, brief, patient)
    assert scheduler.exit_of("1").save == "too_late"
    assert (rank := scheduler.rank("2")) and not rank.exit
    scheduler.desire(replace(patient, stop=True))
    assert scheduler.exit_of("2").code == 137


def test_a_stoppable_job_has_its_time_to_save_at_its_time_limit_too(scheduler: Scheduler) -> None:
    script = "trap 'sleep 0.3; echo saved; exit' TERM; while :; do sleep 0.01; done"
    scheduler.desire(launch("1", script, stoppable=True, grace_s=0, time_limit_s=1))
    assert scheduler.exit_of("1").cause == "time_limit"
    assert scheduler.log("1") == "saved\n"


@needs("torch", "lightning")
def test_lightning_saves_in_several_processes(scheduler: Scheduler, tmp_path: Path) -> None:
    command = sys.executable, "-c", LIGHTNING, str(tmp_path / "saved")
    peers = (Peer(0, "127.0.0.1", local_replicas(1)[0].api_port),)
    tell_to_save(scheduler, launch(command=command, slots=(0, 1), peers=peers, stoppable=True))
    assert scheduler.exit_of("1") == Exit("exited", 0, save="in_time"), scheduler.log("1")
    assert (tmp_path / "saved").exists()
