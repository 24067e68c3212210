"""Real processes that are told to save a checkpoint."""

import shlex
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
# It runs its argument as its save.
SAVER = """import os, sys, time
from pathlib import Path
from hocket.gate.saving import SaveSignal
time_to_save = SaveSignal()
print("ready")
while not time_to_save(): time.sleep(0.01)
exec(sys.argv[1])"""
# Each life of the workers meets in a file of its own. In torchrun's store, restarted workers can
# read each other's old addresses, and then hang.
WITH_LOADERS = """import os, sys, time, torch
from hocket.gate.pytorch_saving import save_signal
meeting = f"file://{__file__}.{os.environ['TORCHELASTIC_RESTART_COUNT']}"
torch.distributed.init_process_group("gloo", meeting, rank=int(os.environ["RANK"]), world_size=2)
time_to_save = save_signal()
batches = iter(torch.utils.data.DataLoader(range(10**6), num_workers=2))
next(batches), next(batches), time_to_save(), print("ready")
while not time_to_save(): next(batches), time.sleep(0.01)
time.sleep(1.5), [next(batches) for _ in range(10)]
exec(sys.argv[1])
torch.distributed.destroy_process_group()"""
FULL_DISK = "Path('/dev/full').write_text('weights')"


def saver(save: str) -> str:
    return shlex.join([sys.executable, "-c", SAVER, save])


def stop_script(scheduler: Scheduler, script: str, **options: Any) -> Exit:
    tell_to_save(scheduler, launch(command=("bash", "-c", script), stoppable=True, **options))
    return scheduler.exit_of("1")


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
    assert (task := scheduler.task("2")) and not task.exit
    scheduler.desire(replace(patient, stop=True))
    assert scheduler.exit_of("2").code == 137


def test_a_stoppable_job_has_its_time_to_save_at_its_time_limit_too(scheduler: Scheduler) -> None:
    script = "trap 'sleep 0.3; echo saved; exit' TERM; while :; do sleep 0.01; done"
    scheduler.desire(launch("1", script, stoppable=True, grace_s=0, time_limit_s=1))
    assert scheduler.exit_of("1").cause == "time_limit"
    assert scheduler.log("1") == "saved\n"


@pytest.mark.parametrize(
    "script",
    [
        "{} 2>&1 | tee /dev/null; echo went on",
        "exec > >(tee /dev/null); {} && echo went on",
        "{} & pid=$!; trap 'kill -9 $pid; exit' TERM; wait; echo went on",
        "sleep 600 & (timeout 600 {} | cat); echo went on",
        "while :; do {}; done",
    ],
)
def test_a_script_neither_harms_the_save_nor_goes_on_after_it(
    scheduler: Scheduler, script: str
) -> None:
    end = stop_script(scheduler, script.format(saver("time.sleep(0.3); print('saved')")))
    assert (end.save, scheduler.log("1")) == ("in_time", "ready\nsaved\n")


@pytest.mark.parametrize("name", ["SIGINT", "SIGHUP", "SIGUSR1"])
def test_a_script_does_not_go_on_whatever_the_signal(scheduler: Scheduler, name: str) -> None:
    end = stop_script(scheduler, f"{saver('')} && echo went on", warning_signal=name)
    assert (end.save, scheduler.log("1")) == ("in_time", "ready\n")


def test_a_trainer_that_starts_late_gets_its_signal_though_its_script_has_a_trap(
    scheduler: Scheduler,
) -> None:
    """The shell gets the signal first, but runs its trap only once the trainer has left."""
    loading = "import time; print('ready'); time.sleep(2)\n"
    trainer = shlex.join([sys.executable, "-c", loading + SAVER, "print('saved')"])
    copier = "import signal, time; signal.signal(15, print); time.sleep(0.5); print('copied')"
    trap = shlex.quote(f"{shlex.join([sys.executable, '-c', copier])}; exit 0")
    end = stop_script(scheduler, f"trap {trap} TERM; {trainer}; echo went on", save_limit_s=20)
    assert (end.save, scheduler.log("1")) == ("in_time", "ready\nready\nsaved\ncopied\n")


def test_a_process_that_saved_on_its_peers_word_leaves_only_on_its_own_signal(
    scheduler: Scheduler,
) -> None:
    """Or its script would go on, on a server whose agent is late to hear of the stop."""
    agreeing = SAVER.replace("SaveSignal()", "SaveSignal(lambda _: True)")
    trainer = shlex.join([sys.executable, "-c", agreeing, "pass"])
    job = launch(command=("bash", "-c", f"{trainer} && echo went on"), stoppable=True)
    scheduler.desire(job)
    eventually(lambda: len(scheduler.log("1").splitlines()) == 2)
    tell_to_save(scheduler, job)
    assert scheduler.exit_of("1").save == "in_time"
    assert "went on" not in scheduler.log("1")


def test_a_scripts_traps_and_services_wait_for_the_save(scheduler: Scheduler) -> None:
    service = saver("print('service ends'); sys.exit(143)").replace("ready", "serving")
    trainer = saver("time.sleep(0.5); print('saved')")
    script = f"trap 'sleep 0.2; echo tidied' EXIT; {service} & {trainer}; echo went on"
    job = launch(command=("bash", "-c", script), stoppable=True, grace_s=0)
    scheduler.desire(job)
    eventually(lambda: "serving" in scheduler.log("1"))
    tell_to_save(scheduler, job)
    assert scheduler.exit_of("1").save == "in_time"
    assert scheduler.log("1").splitlines()[2:] == ["saved", "service ends", "tidied"]


@pytest.mark.parametrize("script", ["exec {}", "{} 2>&1 | tee /dev/null", "{} || true"])
def test_a_save_that_raises_has_failed_whatever_its_script_makes_of_that(
    scheduler: Scheduler, script: str
) -> None:
    end = stop_script(scheduler, script.format(saver(FULL_DISK)))
    assert (end.save, end.fault) == ("failed", "it exited with code 1")
    assert end.output.endswith("No space left on device")


@pytest.mark.parametrize(("checkpoint", "verdict"), [(None, "failed"), ("run", "in_time")])
def test_submitits_exit_code_is_a_save_only_with_a_named_checkpoint(
    scheduler: Scheduler, tmp_path: Path, checkpoint: str | None, verdict: str
) -> None:
    script = saver("Path('run').touch(); sys.exit(255)")
    end = stop_script(scheduler, script, checkpoint=checkpoint, workdir=str(tmp_path))
    assert end.save == verdict


def test_a_service_that_leaves_cleanly_is_not_taken_for_the_trainer(scheduler: Scheduler) -> None:
    assert stop_script(scheduler, f"{saver('')} & sleep 600", save_limit_s=1).save == "too_late"


def test_a_job_gets_its_signal_only_once_it_has_a_handler(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    gate = tmp_path / "loaded"
    loading = f"echo ready; until [ -e {gate} ]; do sleep 0.01; done; {saver('')}"
    starting = launch("1", loading, stoppable=True)
    without = launch("2", "echo ready; sleep 600", slots=(1,), stoppable=True, save_limit_s=0.5)
    tell_to_save(scheduler, starting, without)
    assert scheduler.exit_of("2").fault == "none of its processes handles SIGTERM"
    gate.touch()
    assert scheduler.exit_of("1").save == "in_time"


def test_what_copies_a_starting_job_s_output_is_not_taken_for_its_trainer(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    gate, options = tmp_path / "loaded", {"stoppable": True, "output": str(tmp_path / "out")}
    loading = f"echo ready; until [ -e {gate} ]; do sleep 0.01; done; {saver('')}; echo next"
    without = launch("2", "echo ready; sleep 600", slots=(1,), save_limit_s=0.5, **options)
    tell_to_save(scheduler, launch("1", loading, save_limit_s=60, **options), without)
    assert scheduler.exit_of("2").fault == "none of its processes handles SIGTERM"
    gate.touch()
    assert scheduler.exit_of("1").save == "in_time"


def test_a_job_that_ends_before_it_could_be_signalled_has_succeeded(scheduler: Scheduler) -> None:
    assert stop_script(scheduler, "echo ready; sleep 1").is_success


def test_a_program_that_waits_for_its_signal_without_a_handler_gets_it(
    scheduler: Scheduler,
) -> None:
    program = """import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [15]); print("ready")
while not signal.sigtimedwait([15], 0): time.sleep(0.01)"""
    assert stop_script(scheduler, shlex.join([sys.executable, "-c", program])).save == "in_time"


@pytest.mark.parametrize(
    ("save", "verdict", "changed"),
    [
        ("Path('run/shard').write_text('new')", "in_time", True),
        ("Path('run/other').touch(); sys.exit(143)", "in_time", True),
        ("Path('run/empty').mkdir(); Path('log').touch()", "in_time", False),
        (f"Path('run/shard').write_text('half'); {FULL_DISK}", "failed", False),
    ],
)
def test_a_named_checkpoint_is_looked_at(
    scheduler: Scheduler, tmp_path: Path, save: str, verdict: str, changed: bool
) -> None:
    script = f"mkdir run; echo old >run/shard; sleep 0.05; {saver(save)}"
    end = stop_script(scheduler, script, checkpoint="run", workdir=str(tmp_path))
    assert (end.save, end.checkpoint_changed) == (verdict, changed)


def under_torchrun(scheduler: Scheduler, folder: Path, options: str, save: str) -> Exit:
    """torchrun would kill its workers after a second, were it signalled."""
    (folder / "train.py").write_text(WITH_LOADERS)
    torchrun = f"{Path(sys.executable).parent}/torchrun {options}"
    return stop_script(
        scheduler,
        f"{torchrun} {folder}/train.py {shlex.quote(save)} 2>&1 | tee /dev/null",
        slots=(0, 1),
        peers=(Peer(0, "127.0.0.1", local_replicas(1)[0].api_port),),
        env={"TORCH_ELASTIC_SHUTDOWN_TIMEOUT": "1"},
    )


@needs("torch")
def test_under_torchrun_a_slow_save_keeps_its_data_loaders(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    end = under_torchrun(scheduler, tmp_path, "", "print('saved')")
    assert (end.save, scheduler.log("1").count("saved")) == ("in_time", 2), scheduler.log("1")


@pytest.mark.slow
@needs("torch")
@pytest.mark.parametrize("options", ["", "--max-restarts 1"])
def test_under_torchrun_a_failed_save_shows_the_trainers_own_error(
    scheduler: Scheduler, tmp_path: Path, options: str
) -> None:
    save = "import os; os.environ['TORCHELASTIC_RESTART_COUNT'] != '0' or open('/no/such', 'w')"
    end = under_torchrun(scheduler, tmp_path, options, save)
    assert end.save == "failed" and "/no/such" in end.output, scheduler.log("1")


@needs("torch", "lightning")
def test_lightning_saves_in_several_processes(scheduler: Scheduler, tmp_path: Path) -> None:
    command = sys.executable, "-c", LIGHTNING, str(tmp_path / "saved")
    peers = (Peer(0, "127.0.0.1", local_replicas(1)[0].api_port),)
    tell_to_save(scheduler, launch(command=command, slots=(0, 1), peers=peers, stoppable=True))
    assert scheduler.exit_of("1") == Exit("exited", 0, save="in_time"), scheduler.log("1")
    assert (tmp_path / "saved").exists()


POOLED = """import concurrent.futures, multiprocessing, time
from hocket.gate.saving import SaveSignal
time_to_save = SaveSignal()
pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
pool.submit(time.sleep, 0).result(), print("ready")
while not time_to_save(): time.sleep(0.01)
pool.submit(time.sleep, 0).result(), print("saved")"""
LIKE_TERMINATE = pytest.mark.xfail(
    strict=True, reason="a worker takes it for its pool's own signal"
)


@pytest.mark.parametrize("name", ["SIGUSR1", pytest.param("SIGTERM", marks=LIKE_TERMINATE)])
def test_a_trainer_still_has_its_forked_workers_after_a_plain_warning(
    scheduler: Scheduler, name: str
) -> None:
    job = launch(command=(sys.executable, "-uc", POOLED), warning_signal=name, grace_s=3600)
    scheduler.desire(job)
    eventually(lambda: "ready" in scheduler.log("1"))
    scheduler.desire(replace(job, stop=True))
    scheduler.exit_of("1")
    assert "saved" in scheduler.log("1").splitlines()
