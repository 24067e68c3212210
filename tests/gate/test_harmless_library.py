"""The library changes no result, and its saves last and displace nothing."""

import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.gate import test_huggingface_saving, test_lightning_saving
from tests.gate.in_process import attempts_in_process  # noqa: F401
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.filterwarnings("ignore")]


def fit(path, rows, step=lambda batch: 1, callbacks=()):
    import lightning
    import torch

    from hocket.gate.lightning_saving import SaveOnSignal

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.ones(()))

        def training_step(self, batch):
            return self.weight * step(int(batch))

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    trainer = lightning.Trainer(
        max_epochs=2,
        logger=False,
        enable_checkpointing=bool(callbacks),
        enable_progress_bar=False,
        callbacks=[SaveOnSignal(path, harmless=["data"]), *callbacks],
    )
    loader = torch.utils.data.DataLoader(range(rows))
    trainer.fit(Model(), loader, ckpt_path=path if path.exists() else None)
    return trainer


def test_taking_turns_only_reads_a_sharded_model_s_output():
    import torch

    from hocket.gate.parallel import Parallel, Sharded

    @dataclass
    class Output:
        parts: dict

        def __post_init__(self):
            self.parts["logits"][0].div_(2)

    class Model(torch.nn.Linear):
        def forward(self):
            return Output({"logits": [self.bias * 1]})

    model, sharded, calls = Model(1, 1), object.__new__(Sharded), []
    Parallel.__init__(sharded, [model])
    sharded.watch(calls.append)
    model().parts["logits"][0].backward()
    assert (model.bias.grad.item(), calls) == (0.5, [0])


def test_only_the_script_s_hooks_are_state():
    import torch

    from hocket.gate.checks.parts import settings_of
    from hocket.gate.parallel import Parallel, Replicated

    model, replicated = torch.nn.Linear(1, 1), object.__new__(Replicated)
    model._module_parameters = [model.weight]
    Parallel.__init__(replicated, [model])
    replicated.watch(print)
    model.weight.register_post_accumulate_grad_hook(lambda weight: None)
    assert settings_of(model.weight)["hooks"] == 1


@pytest.mark.parametrize("rows", [3, 6])
def test_an_epoch_that_is_now_shorter_than_its_place_does_not_end_the_training(tmp_path, rows):
    with pytest.raises(SystemExit):
        fit(tmp_path / "last", 9, lambda batch: (batch == 5 and os.kill(os.getpid(), 15)) or 1)
    assert fit(tmp_path / "last", rows).global_step == 6 + 1 + rows


def test_no_other_callback_may_write_the_checkpoint(tmp_path):
    from lightning.pytorch.callbacks import ModelCheckpoint

    fit(tmp_path / "a/own.ckpt", 2, callbacks=[ModelCheckpoint(tmp_path / "a", save_last=True)])
    other = ModelCheckpoint(tmp_path, save_last=True)
    error = refusal(fit, tmp_path / "last.ckpt", 2, callbacks=[other])
    assert "would overwrite" in error


def refusal(action, *given, **more):
    try:
        action(*given, **more)
    except ValueError as error:
        return str(error)
    return ""


def test_a_stop_displaces_none_of_the_trainer_s_checkpoints(tmp_path):
    test_huggingface_saving.train(tmp_path, range(7, 8), save_strategy="epoch", save_total_limit=3)
    found = {each.name for each in tmp_path.glob("*checkpoint-*")}
    assert found == {"checkpoint-3", "checkpoint-6", "checkpoint-9"}


def test_both_callbacks_sync_a_checkpoint_and_its_name(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(Path(f"/proc/self/fd/{fd}").resolve()))
    test_lightning_saving.train(tmp_path / "a/last", None, 2, max_epochs=1)
    test_huggingface_saving.train(tmp_path / "b", range(0), max_steps=2, save_strategy="no")
    assert {tmp_path, *tmp_path.rglob("*")} <= synced


def test_reporting_traffic_waits_for_no_thread_of_the_job_s():
    """The script ends only once the thread has, and that only once the rank has told its place."""
    script = """import threading, time
from torch import distributed
from hocket.gate.pytorch_traffic import _Reporter
store = distributed.TCPStore("127.0.0.1", 0, 1, True)
distributed.init_process_group("gloo", store=store, rank=0, world_size=1)
other = store.clone()
threading.Thread(target=store.wait, args=[["done"]]).start()
while True:  # until the thread holds the connection
    (probe := threading.Thread(target=store.check, args=[["done"]])).start()
    if probe.join(1) or probe.is_alive(): break
reporter = object.__new__(_Reporter)
vars(reporter).update(_worlds={}, _node_rank=0, _servers=1)
reporter._join_world()
other.set("done", "")"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=120)
