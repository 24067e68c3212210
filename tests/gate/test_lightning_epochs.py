"""A stop changes neither what an epoch's start sets up, nor what its data draws."""

import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from tests.gate.in_process import Events, attempts_in_process  # noqa: F401
from tests.gate.test_lightning_settings import Stream
from tests.installed import needs

pytestmark = [needs("lightning"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

SAMPLES, EPOCHS = 5, 3
KEPT = "model.scale", "model.shift", "model.bias.requires_grad"


class Augmented:
    def __len__(self) -> int:
        return SAMPLES

    def __getitem__(self, at: int) -> float:
        return at + random.random()


class Unsized:
    def __iter__(self) -> Iterator[float]:
        return (random.random() for _ in range(SAMPLES))


class Resumable:
    """A loader with a state, whose worker augments."""

    at = 0

    def __len__(self) -> int:
        return SAMPLES

    def __iter__(self) -> Iterator[Any]:
        from torch.utils.data import DataLoader

        augmented: Any = Augmented()
        for batch in list(DataLoader(augmented, sampler=range(self.at, SAMPLES), num_workers=1)):
            self.at = (self.at + 1) % SAMPLES
            yield batch

    def state_dict(self) -> dict[str, int]:
        return {"at": self.at}

    def load_state_dict(self, state: dict[str, int]) -> None:
        self.at = state["at"]


class AugmentedStream(Stream):
    def __iter__(self) -> Iterator[Any]:
        return (at + random.random() for at in super().__iter__())


def loaders_of(case: str) -> tuple[Any, Any]:
    """For training, and for validation."""
    from torch.utils.data import DataLoader, RandomSampler

    augmented: Any = Augmented()
    plain: Any = range(SAMPLES)
    lasting = DataLoader(augmented, num_workers=1, persistent_workers=True)
    many: Any = range(1000)
    short = DataLoader(many, sampler=RandomSampler(many, num_samples=3))
    training = {
        "workers": [DataLoader(augmented, num_workers=1)],
        "cycled": [DataLoader(plain), short],
        "no length": [Unsized()],
        "workers with a state": [Resumable()],
        "stream with a state": [AugmentedStream()],
        "some with a state": [AugmentedStream(), DataLoader(plain)],
    }
    validation = lasting if case == "persistent validation" else DataLoader(plain[:1])
    return training.get(case, [DataLoader(plain)]), validation


def train(path: Path, signals_at: range, case: str, *harmless: str) -> list[object]:  # noqa: C901
    import lightning
    import torch

    from hocket.gate.lightning_saving import SaveOnSignal

    events = Events(signals_at)

    class Model(lightning.LightningModule):  # type: ignore[misc]
        scale, shift = 1.0, 0.0
        decay: Any

        def __init__(self) -> None:
            super().__init__()
            self.weight, self.bias = (torch.nn.Parameter(torch.ones(())) for _ in range(2))
            self.register_buffer("decay", torch.ones(()))

        def on_train_epoch_start(self) -> None:
            if case == "earlier epoch" and self.current_epoch == 0:
                self.scale = 2.0
            if case == "epoch start":
                self.scale = self.current_epoch + random.random()
                self.decay *= 0.5
                self.trainer.optimizers[0].param_groups[0]["lr"] *= 0.5
                if self.current_epoch == 1:
                    self.bias.requires_grad_(False)

        def training_step(self, batch: Any) -> Any:
            events.append((str(batch), self.weight.item(), self.bias.item()))
            noise = torch.rand(()) + random.random() + self.shift
            return (self.weight * self.scale * self.decay + self.bias - noise).square()

        def validation_step(self, batch: Any) -> None:
            if not self.trainer.sanity_checking and case == "persistent validation":
                events.append(batch.item())

        def configure_optimizers(self) -> Any:
            return torch.optim.Adam(self.parameters(), 0.1)

    class Counter(lightning.Callback):  # type: ignore[misc]
        count = 0

        def on_train_epoch_start(self, trainer: Any, model: Any) -> None:
            self.count += 1
            model.shift = trainer.current_epoch * (case == "epoch start")

        def state_dict(self) -> dict[str, int]:
            return {"count": self.count}

        def load_state_dict(self, state: dict[str, int]) -> None:
            self.count = state["count"]

    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    while True:
        lightning.seed_everything(0)
        callbacks = [
            counter := Counter(),
            SaveOnSignal(path, harmless=[*harmless, "events"], keep=KEPT),
        ]
        trainer = lightning.Trainer(callbacks=callbacks, max_epochs=EPOCHS, **quiet)
        model, (training, validation) = Model(), loaders_of(case)
        try:
            trainer.fit(model, training, validation, ckpt_path=path if path.exists() else None)
            return [*events, model.weight.item(), counter.count]
        except SystemExit:
            continue
        finally:
            for loader in validation, *training:  # or workers would wait for the garbage collector
                loader._iterator = None


@pytest.mark.parametrize(
    "case", ["epoch start", "workers", "persistent validation", "cycled", "no length"]
)
def test_a_stopped_run_is_that_of_one_never_stopped(tmp_path: Path, case: str) -> None:
    expected = train(tmp_path / "whole", range(0), case)
    for first, gap in (2, 5), (4, 3):
        assert train(tmp_path / str(first), range(first, len(expected), gap), case) == expected


@pytest.mark.parametrize("case", ["earlier epoch", "stream with a state"])
def test_a_stop_keeps_state_that_is_outside_the_checkpoint(tmp_path: Path, case: str) -> None:
    expected = train(tmp_path / "whole", range(0), case)
    assert train(tmp_path / "stopped", range(7, 8), case) == expected
    assert train(tmp_path / "often", range(1, len(expected)), case) == expected


@pytest.mark.parametrize(
    ("case", "named"),
    [("workers with a state", "train_dataloader"), ("some with a state", "train_dataloaders")],
)
def test_loaders_that_a_stop_would_change_are_refused(
    tmp_path: Path, case: str, named: str
) -> None:
    with pytest.raises(ValueError, match=named):
        train(tmp_path / "last", range(2, 3), case)


def test_a_loader_whose_workers_are_called_harmless_finds_its_own_place(tmp_path: Path) -> None:
    run: Any = train(
        tmp_path / "last", range(7, 8), "workers with a state", "train_dataloader", "replay"
    )
    samples = [int(batch.removeprefix("[tensor([")[0]) for batch, *_ in run[:-2]]
    assert samples == [*range(SAMPLES)] * EPOCHS


def test_each_epoch_s_data_draws_anew(tmp_path: Path) -> None:
    steps: Any = train(tmp_path / "last", range(0), "no length")[:-2]
    assert len({batch for batch, *_ in steps}) == SAMPLES * EPOCHS
