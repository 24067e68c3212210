"""Real processes that are told to save a checkpoint."""

import shlex
import sys
import time
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from hocket.model.batch import REQUEUE_VARIABLE, Batch
from hocket.model.messages import Peer
from hocket.site.create import local_replicas
from tests.agent.shim.ends import FULL_DISK, TRAIN, Script, python, train
from tests.installed import needs
from tests.waiting import eventually

# Like a trainer, it fails if its data loader has died, and takes longer to save than its grace.
TRAINER = """import subprocess, time
from hocket.gate.saving import SaveSignal
loader, time_to_save = subprocess.Popen(["sleep", "600"]), SaveSignal()
open("ready", "w")
while not time_to_save(): time.sleep(0.01)
time.sleep(0.3)
assert loader.poll() is None
print("saved")"""
LIGHTNING = """import sys, lightning, torch
from hocket.gate.lightning_saving import SaveOnSignal
class Model(lightning.LightningModule):
    def __init__(self): super().__init__(); self.layer = torch.nn.Linear(1, 1)
    def configure_optimizers(self): return torch.optim.SGD(self.parameters())
    def training_step(self, batch): open("ready", "w"); return self.layer(batch).sum()
lightning.Trainer(
    accelerator="cpu", devices=2, max_epochs=-1, logger=False, enable_checkpointing=False,
    enable_progress_bar=False, accumulate_grad_batches=2, callbacks=[SaveOnSignal(sys.argv[1])],
).fit(Model(), torch.utils.data.DataLoader(torch.ones(1000, 1)))"""
# Each life of the workers meets in a file of its own. In torchrun's store, restarted workers can
# read each other's old addresses, and then hang.
WITH_LOADERS = """import os, sys, time, torch
from hocket.gate.pytorch_saving import save_signal
meeting = f"file://{__file__}.{os.environ['TORCHELASTIC_RESTART_COUNT']}"
torch.distributed.init_process_group("gloo", meeting, rank=int(os.environ["RANK"]), world_size=2)
time_to_save = save_signal()
batches = iter(torch.utils.data.DataLoader(range(10**6), num_workers=2))
next(batches), next(batches), time_to_save(), open("ready", "w")
while not time_to_save(): next(batches), time.sleep(0.01)
time.sleep(1.5), [next(batches) for _ in range(10)]
exec(sys.argv[1])
torch.distributed.destroy_process_group()"""
DEAF = python("import signal, time; signal.signal(15, print); open('ready', 'w'); time.sleep(600)")


def tell_to_save(scheduler, *launches):
    """For scripts of `sh` whose trap is the save."""
    named = [replace(each, spec=replace(each.spec, trainer="sh")) for each in launches]
    scheduler.desire(*named)
    eventually(lambda: all("ready" in scheduler.log(each.job) for each in named))
    scheduler.desire(*(replace(each, stop=True, save=True) for each in named))


def test_a_trainer_has_its_save_limit_and_its_children(start):
    job = start(f"{python(TRAINER)}; publish", grace_s=0, warning_signal="SIGUSR2")
    assert (job.stop().save, job.log) == ("in_time", "saved\n")


def test_one_that_disregards_its_signal_is_killed(start):
    assert start(DEAF, save_limit_s=0.2).stop().save == "too_late"


def test_and_sooner_if_it_is_cancelled(start):
    (job := start(DEAF, grace_s=0)).order(stop=True, save=True)
    eventually(lambda: job.log)
    assert job.cancel().code == 137


@pytest.mark.parametrize("parks", [False, True])
def test_at_its_time_limit_a_trainer_that_is_starting_is_awaited(start):
    script = f"trap 'cp -r saves kept' TERM; sleep 0.5; {TRAIN}; publish"
    end = (job := start(script, time_limit_s=0.1, grace_s=0)).end()
    assert (end.cause, end.save, end.checkpoint_changed) == ("time_limit", "in_time", True)
    assert job.has("kept/weights")


def test_one_that_drops_its_handler_while_it_is_held_is_left_to_finish(start, tmp_path):
    last = "signal.signal(15, signal.SIG_DFL); open('dropped', 'w'); time.sleep(1); train.save()"
    job = start(python(f"import signal, time, train; train.main(); {last}"))
    assert job.propose() == ""
    (tmp_path / "finish").touch()
    eventually(lambda: job.has("dropped"))
    job.order(stop=True, save=True)
    assert job.end().checkpoint_changed


def test_one_that_never_comes_is_shown(start):
    end = start("touch ready; sleep 600", time_limit_s=0.1, save_limit_s=0.3).end()
    assert end.save == "too_late" and "none of its processes handles SIGTERM" in end.fault


@pytest.mark.parametrize(
    "script",
    [
        "trap exit TERM; sleep 1; :",
        python("from hocket.gate.stops import *; stops = Stops(); time.sleep(1)") + "; sleep 0.1",
    ],
    ids=["after its training", "before it is asked"],
)
def test_a_job_that_finishes_within_its_save_limit_has_succeeded(start, script):
    assert start(script, trainers=0, time_limit_s=0.1).end().is_success


def test_a_process_that_saved_on_its_peers_word_leaves_only_on_its_own_signal(start):
    """Or its script would go on, on a server whose agent is late to hear of the stop."""
    program = "from hocket.gate.saving import SaveSignal; SaveSignal(lambda _: True)()"
    job = start(f"{python(program)} && publish", trainers=0)
    eventually(lambda: "waiting" in job.log)
    assert job.stop().save == "in_time"


@pytest.mark.parametrize(
    ("checkpoint", "request_", "verdict"),
    [(None, "1", "failed"), ("run", "1", "in_time"), ("run", "", "failed")],
)
def test_submitits_exit_code_is_a_save_only_with_a_named_checkpoint_and_a_requeue(
    start, checkpoint, request_, verdict
):
    asks = f"Path(os.environ['{REQUEUE_VARIABLE}']).write_text('{request_}')"
    batch = Batch(train(f"Path('run').touch(); {asks}; sys.exit(255)"), requeue=True)
    assert start("", batch=batch, checkpoint=checkpoint).stop().save == verdict


@pytest.mark.parametrize("parks", [False, True])
def test_a_pause_of_its_server_takes_nothing_from_a_save(start, tmp_path):
    waits = train("Path('saving').touch()\nwhile not Path('go').exists(): time.sleep(0.01)")
    job = start(f"exec {waits}", save_limit_s=8)
    trainer = psutil.Process(int(next(tmp_path.glob("ready-*")).name.removeprefix("ready-")))
    job.order(stop=True, save=True)
    eventually(lambda: job.has("saving"))
    (shim := trainer.parent()).suspend()
    time.sleep(8.5)
    shim.resume()
    time.sleep(0.5)  # in which a shim that counted the pause would kill it
    (tmp_path / "go").touch()
    assert job.end().save == "in_time"


def test_a_program_that_waits_for_its_signal_without_a_handler_gets_it(start):
    program = """import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [15]); open("ready", "w")
while 15 not in signal.sigpending(): time.sleep(0.01)"""
    assert start(python(program)).stop().save == "in_time"


@pytest.mark.parametrize(
    ("save", "verdict", "changed"),
    [
        ("Path('run/shard').write_text('new')", "in_time", True),
        ("Path('run/a/b/c/d/other').touch(); sys.exit(143)", "in_time", True),
        ("Path('run/empty').mkdir(); Path('run/train.log').touch()", "in_time", False),
        (f"Path('run/shard').write_text('half'); {FULL_DISK}", "failed", False),
    ],
)
def test_a_named_checkpoint_is_looked_at(start, save, verdict, changed):
    script = f"mkdir -p run/a/b/c/d; echo old >run/shard; sleep 0.05; {train(save)}"
    end = start(script, checkpoint="run").stop()
    assert (end.save, end.checkpoint_changed) == (verdict, changed)


def test_it_is_looked_at_through_the_launcher_however_slow_that_is(unstarted, scheduler, tmp_path):
    """The first look, which may not keep the signal waiting, never ends."""
    looks = tmp_path / "looks"
    hang = f'case "$*" in *newest*) echo >>{looks};; esac; case "$*" in *sort*) sleep 600;; esac'
    launcher = shlex.join(["sh", "-c", f'{hang}; exec "$@"', "launcher"])
    unstarted.start(scheduler, f"--launcher={launcher}")
    assert Script(scheduler, tmp_path, TRAIN, save_limit_s=24).saves()
    assert looks.read_text() == "\n\n"


def on_two_slots():
    return {"slots": (0, 1), "peers": (Peer(0, "127.0.0.1", local_replicas(1)[0].api_port),)}


def under_torchrun(start, folder, options, save):
    """torchrun would kill its workers after a second, were it signalled."""
    (folder / "loads.py").write_text(WITH_LOADERS)
    torchrun = f"{Path(sys.executable).parent}/torchrun {options}"
    script = f"{torchrun} {folder}/loads.py {shlex.quote(save)} 2>&1 | tee /dev/null"
    return start(script, env={"TORCH_ELASTIC_SHUTDOWN_TIMEOUT": "1"}, **on_two_slots())


@needs("torch")
def test_under_torchrun_a_slow_save_keeps_its_data_loaders(start, tmp_path):
    job = under_torchrun(start, tmp_path, "", "print('saved')")
    assert (job.stop().save, job.log.count("saved")) == ("in_time", 2), job.log


@pytest.mark.slow
@needs("torch")
@pytest.mark.parametrize("options", ["", "--max-restarts 1"])
def test_under_torchrun_a_failed_save_shows_the_trainers_own_error(start, tmp_path, options):
    save = "import os; os.environ['TORCHELASTIC_RESTART_COUNT'] != '0' or open('/no/such', 'w')"
    end = (job := under_torchrun(start, tmp_path, options, save)).stop()
    assert end.save == "failed" and "/no/such" in end.output, job.log


@needs("torch", "lightning")
def test_lightning_saves_in_several_processes(start):
    assert start(f"{python(LIGHTNING)} saves", **on_two_slots()).saves()
