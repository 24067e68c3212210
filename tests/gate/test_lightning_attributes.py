"""Under Lightning a stop keeps the attributes that are named, and refuses others by name."""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from tests.gate.in_process import Events, attempts_in_process  # noqa: F401
from tests.installed import needs

pytestmark = [needs("lightning"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

SAMPLES, EPOCHS = 3, 3
EVERY_STEP, IN_SECOND_EPOCH = range(1, SAMPLES * EPOCHS), range(SAMPLES + 1, SAMPLES + 2)

Hook = Callable[[Any], object]


@dataclass
class Schedule:
    rate: int = 1


class Data:
    strength, transform = 1, None

    def __len__(self) -> int:
        return SAMPLES

    def __getitem__(self, at: int) -> int:
        return at * self.strength


def train(
    path: Path, signals_at: range, hooks: dict[str, Hook], *harmless: str, keep=(), **options: Any
) -> list[str]:
    """What each step finds. The `hooks` are given the model."""
    import lightning
    import numpy as np
    import torch

    from hocket.gate.lightning_saving import SaveOnSignal

    found = Events(signals_at)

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
            return self.linear(self.dropout(torch.ones(1) * batch * self.scale)).square().sum()

        def configure_optimizers(self) -> Any:
            return torch.optim.SGD(self.parameters(), 0.001)

    class Tally(lightning.Callback):  # type: ignore[misc]
        sum = 0

        def on_train_epoch_start(self, *unused: object) -> None:
            self.sum += 1

    class Module(lightning.LightningDataModule):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.first, self.data = 0, Data()

        def train_dataloader(self) -> Any:
            return torch.utils.data.DataLoader(self.data, sampler=range(self.first, self.first + 3))

    for name, hook in hooks.items():
        setattr(Model, name, lambda model, *unused, hook=hook: hook(model) and None)
    options |= {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    while True:
        lightning.seed_everything(0)
        Model.tally = Tally()
        callbacks = [Model.tally, SaveOnSignal(path, harmless=[*harmless, "found"], keep=keep)]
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


def test_a_stop_keeps_plain_attributes(tmp_path: Path) -> None:
    hooks: dict[str, Hook] = {
        "on_train_batch_end": after_step,
        "on_train_epoch_start": at_epoch_start,
        "on_train_epoch_end": at_epoch_end,
    }
    names = "losses shadow counts table kept scale began dropout.p dropout.training _hparams.rate"
    keep = [f"model.{name}" for name in (*names.split(), "settings.schedule.rate")]
    options = {"keep": [*keep, "Tally.sum", "datamodule.first", "train_dataset.strength"]}
    expected = train(tmp_path / "whole", range(0), hooks, **options)
    for name, moments in ("once", IN_SECOND_EPOCH), ("often", EVERY_STEP):
        assert train(tmp_path / name, moments, hooks, **options) == expected


def replace_part(model: Any) -> None:
    model.dropout = type(model.dropout)(0.5)


def replace_transform(model: Any) -> None:
    model.trainer.train_dataloader.dataset.transform = abs


@pytest.mark.parametrize(
    ("hook", "name"),
    [(replace_part, "model.dropout"), (replace_transform, "datamodule.data.transform")],
)
def test_no_run_goes_on_without_an_object_that_it_had(
    tmp_path: Path, hook: Hook, name: str
) -> None:
    path, hooks = tmp_path / "last", {"on_train_epoch_end": hook}
    with pytest.raises(ValueError, match=name):
        train(path, IN_SECOND_EPOCH, hooks)
    assert (
        len(train(path, range(0), hooks, name, "Tally.sum"))
        == SAMPLES * EPOCHS - IN_SECOND_EPOCH[0]
    )
