"""Under Lightning a stop keeps the attributes that a run has changed, or refuses by name."""

import signal
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.installed import needs

pytestmark = [needs("lightning"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

SAMPLES, EPOCHS = 3, 3
EVERY_STEP, IN_SECOND_EPOCH = range(1, SAMPLES * EPOCHS), range(SAMPLES + 1, SAMPLES + 2)

Hook = Callable[[Any], object]


@dataclass
class Schedule:
    rate: int = 1


class Data:
    strength, transform, file = 1, None, None

    def __len__(self) -> int:
        return SAMPLES

    def __getitem__(self, at: int) -> int:
        self.file = self.file or object()
        return at * self.strength


def train(
    path: Path, signals_at: range, hooks: dict[str, Hook], *trusted: str, **options: Any
) -> list[str]:
    """What each step finds. The `hooks` are given the model."""
    import lightning
    import numpy as np
    import torch

    from hocket.gate.lightning_saving import SaveOnSignal

    found: list[str] = []

    class Model(lightning.LightningModule):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.linear = torch.nn.utils.weight_norm(torch.nn.Linear(1, 1))
            self.dropout, self.scripted = torch.nn.Dropout(0.1), torch.jit.script(torch.nn.Tanh())
            self.scale, self.shadow, self.counts = 1, torch.zeros(1), np.zeros(2)
            self.losses: list[Any] = []
            self.hparams.rate, self.kept, self.settings = 1, None, SimpleNamespace()
            self.settings.schedule = Schedule()
            self.register_buffer("table", torch.zeros(1), persistent=False)

        def training_step(self, batch: Any) -> Any:
            own = self.scale, self.losses, self.shadow, self.counts, self.table, self.kept
            parts = self.hparams, self.settings, self.dropout, self.dropout.training, self.tally.sum
            found.append(repr((batch, self.linear.bias.item(), own, parts)))
            if len(found) in signals_at:
                signal.raise_signal(signal.SIGTERM)
            return self.linear(self.dropout(torch.ones(1) * batch * self.scale)).square().sum()

        def configure_optimizers(self) -> Any:
            return torch.optim.SGD(self.parameters(), 0.001)

    class Tally(lightning.Callback):  # type: ignore[misc]
        sum = 0

        def on_train_epoch_start(self, *unused: object) -> None:
            self.sum += 1

    class Module(lightning.LightningDataModule):  # type: ignore[misc]
        first, data = 0, Data()

        def train_dataloader(self) -> Any:
            return torch.utils.data.DataLoader(self.data, sampler=range(self.first, self.first + 3))

    for name, hook in hooks.items():
        setattr(Model, name, lambda model, *unused, hook=hook: hook(model) and None)
    options |= {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    while True:
        lightning.seed_everything(0)
        Model.tally, Module.data = Tally(), Data()
        callbacks = [Model.tally, SaveOnSignal(path, [*trusted, "found"])]
        trainer = lightning.Trainer(callbacks=callbacks, max_epochs=EPOCHS, **options)
        try:
            trainer.fit(Model(), Module(), ckpt_path=path if path.exists() else None)
            return found
        except SystemExit:
            continue


def after_step(model: Any) -> None:
    import torch

    model.losses.append(model.linear.bias.detach().clone())
    model.shadow.data.add_(1)
    model.counts[0] += 1
    model.table = torch.arange(model.global_step + 1)
    seen = defaultdict(list, {(1, "a"): [b"", 1j, model.counts[0], model.counts[:0]]})
    model.kept = {"recent": deque([model.global_step], 2), "seen": seen, "set": {None}}


def at_epoch_start(model: Any) -> None:
    model.scale *= 2
    model.began = object()
    model.trainer.train_dataloader.dataset.strength += model.scale


def at_epoch_end(model: Any) -> None:
    model.dropout.p += 0.1
    model.dropout.train(not model.dropout.training)
    model.hparams.rate += 1
    model.settings.schedule.rate += 1
    model.losses.clear()
    model.trainer.datamodule.first += 1


@pytest.mark.parametrize("reloads", [0, 1])
def test_a_stop_keeps_plain_attributes(tmp_path: Path, reloads: int) -> None:
    hooks: dict[str, Hook] = {
        "on_train_batch_end": after_step,
        "on_train_epoch_start": at_epoch_start,
        "on_train_epoch_end": at_epoch_end,
    }
    options = {"reload_dataloaders_every_n_epochs": reloads}
    expected = train(tmp_path / "whole", range(0), hooks, **options)
    for name, moments in ("once", IN_SECOND_EPOCH), ("often", EVERY_STEP):
        assert train(tmp_path / name, moments, hooks, **options) == expected


def test_a_view_of_the_weights_stays_one_and_a_sum_with_a_gradient_is_kept(tmp_path: Path) -> None:
    def set_up(model: Any) -> None:
        model.kept, model.sum = [model.linear.bias.data], 0

    def add(model: Any) -> None:
        model.sum = model.sum + model.linear.bias * 2
        model.scale = round(model.sum.item(), 3)

    hooks: dict[str, Hook] = {"on_fit_start": set_up, "on_train_batch_end": add}
    expected = train(tmp_path / "whole", range(0), hooks)
    assert train(tmp_path / "stopped", IN_SECOND_EPOCH, hooks) == expected


def test_a_stop_keeps_a_collection_of_metrics(tmp_path: Path) -> None:
    from torchmetrics import (  # type: ignore[import-not-found, unused-ignore]
        MeanMetric,
        MetricCollection,
        SumMetric,
    )

    def set_up(model: Any) -> None:
        model.metrics = MetricCollection([MeanMetric(), SumMetric()])

    def measure(model: Any) -> None:
        model.metrics.update(model.global_step)
        model.kept = model.metrics.compute()

    hooks: dict[str, Hook] = {"on_fit_start": set_up, "on_train_batch_end": measure}
    expected = train(tmp_path / "whole", range(0), hooks)
    assert train(tmp_path / "stopped", IN_SECOND_EPOCH, hooks) == expected


def test_what_each_attempt_sets_up_is_not_saved(tmp_path: Path) -> None:
    attempts = iter(["first attempt", "second attempt"])
    hooks: dict[str, Hook] = {"on_train_start": lambda own: setattr(own, "kept", next(attempts))}
    assert "second attempt" in train(tmp_path / "last", IN_SECOND_EPOCH, hooks)[-1]


def replace_part(model: Any) -> None:
    model.dropout = type(model.dropout)(0.5)


def replace_transform(model: Any) -> None:
    model.trainer.train_dataloader.dataset.transform = abs


@pytest.mark.parametrize(
    ("hook", "name"),
    [(replace_part, "model.dropout"), (replace_transform, "datasets[0].transform")],
)
def test_no_run_goes_on_without_an_object_that_it_had(
    tmp_path: Path, hook: Hook, name: str
) -> None:
    path, hooks = tmp_path / "last", {"on_train_epoch_end": hook}
    with pytest.raises(ValueError, match="could not save") as refusal:
        train(path, IN_SECOND_EPOCH, hooks)
    assert f"trusted={[name]}" in str(refusal.value)
    assert len(train(path, range(0), hooks, name)) == SAMPLES * EPOCHS - IN_SECOND_EPOCH[0]


def test_a_stop_keeps_what_a_hook_changed_elsewhere(tmp_path: Path) -> None:
    elsewhere: dict[str, int] = {}
    hooks: dict[str, Hook] = {
        "on_fit_start": lambda model: elsewhere.update(scale=1),  # as a new process would find it
        "on_train_epoch_end": lambda model: elsewhere.update(scale=2),
        "on_train_batch_start": lambda model: setattr(model, "scale", elsewhere["scale"]),
    }
    expected = train(tmp_path / "whole", range(0), hooks)
    assert train(tmp_path / "stopped", IN_SECOND_EPOCH, hooks) == expected
