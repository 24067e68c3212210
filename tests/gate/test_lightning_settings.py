"""Lightning's callback with the settings that once made a stopped run end differently."""

import random
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from tests.gate.in_process import Events, attempts_in_process  # noqa: F401
from tests.installed import needs
from tests.waiting import DEADLINE_S

pytestmark = [needs("lightning"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

SAMPLES = 4


class Stream:
    """A loader with a state and no length."""

    at = num_workers = 0

    def __iter__(self) -> Iterator[int]:
        while self.at < SAMPLES:
            self.at += 1
            yield self.at
        self.at = 0

    def state_dict(self) -> dict[str, int]:
        return {"at": self.at}

    def load_state_dict(self, state: dict[str, int]) -> None:
        self.at = state["at"]


class Counting:
    """A sampler whose order depends on how often it has been used."""

    uses = 0

    def __len__(self) -> int:
        return SAMPLES

    def __iter__(self) -> Iterator[int]:
        self.uses += 1
        return iter([(self.uses + at) % SAMPLES for at in range(SAMPLES)])


class Lazy(Counting):
    """A sampler that draws as it goes, from a generator that the model may use too."""

    def __iter__(self) -> Iterator[int]:
        return (random.randrange(1 << 30) for _ in range(SAMPLES))


def loader_of(order: str) -> Any:
    import torch
    from torch.utils.data import DataLoader, WeightedRandomSampler

    weighted = WeightedRandomSampler([1, 2] * 2, SAMPLES, replacement=False)
    options: dict[str, dict[str, Any]] = {
        "plain": {},
        "one step": {"batch_size": SAMPLES},
        "shuffled": {"shuffle": True},
        "own generator": {"shuffle": True, "generator": torch.Generator(), "num_workers": 1},
        "weighted": {"sampler": weighted},
        "counting": {"sampler": Counting()},
        "lazy": {"sampler": Lazy()},
    }
    rows = range(1 << 30 if order == "lazy" else SAMPLES)
    return Stream() if order == "stream" else DataLoader(rows, **options[order])


def train(
    path: Path, signals_at: range, order: str = "plain", plateau: Any = None, **options: Any
) -> list[object]:
    """All that happens in a run, which is started again each time that it is stopped."""
    import lightning
    import torch
    import torchmetrics  # type: ignore[import-not-found, unused-ignore]
    from torch.utils.data import DataLoader

    from hocket.gate.lightning_saving import SaveOnSignal

    events = Events(signals_at)

    def note(*event: object) -> None:
        events.append(event)

    class Model(lightning.LightningModule):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.weight, self.total = torch.nn.Parameter(torch.ones(())), torchmetrics.SumMetric()

        def training_step(self, batch: Any) -> Any:
            note(str(batch), self.weight.item(), self.trainer.optimizers[0].param_groups[0]["lr"])
            loss = (self.weight * batch - torch.rand(()) - random.random()).square().sum()
            self.total(loss.detach())
            self.log_dict({"mean": loss, "total": self.total}, on_epoch=True, batch_size=1)
            self.log("flat", 1.0)
            return loss

        def validation_step(self, batch: Any) -> None:
            if not self.trainer.sanity_checking:
                note("validation")
            self.log("loss", 1.0)

        def on_train_epoch_end(self) -> None:
            metrics = self.trainer.callback_metrics
            note(*(round(metrics[name].item(), 3) for name in ("mean_epoch", "total_epoch")))

        def configure_optimizers(self) -> Any:
            optimizer = torch.optim.Adam(self.parameters(), 0.1)
            scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, "min", 0.5, 0)
            config = {"scheduler": scheduler, "monitor": "loss", **(plateau or {})}
            return {"optimizer": optimizer, "lr_scheduler": config}

    options |= {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    while True:
        lightning.seed_everything(0)
        trainer = lightning.Trainer(
            callbacks=[SaveOnSignal(path, harmless=["events"])], max_epochs=3, **options
        )
        workers = order == "shuffled"
        validation = DataLoader([0], num_workers=int(workers), persistent_workers=workers)
        model, checkpoint = Model(), path if path.exists() else None
        try:
            trainer.fit(model, loader_of(order), validation, ckpt_path=checkpoint)
            return [*events, model.weight.item()]
        except SystemExit:
            continue
        finally:
            validation._iterator = None  # or its workers would wait for the garbage collector


def assert_no_stop_matters(folder: Path, **settings: Any) -> None:
    expected = train(folder / "whole", range(0), **settings)
    for first, gap in (1, 1), (2, 5), (4, 7):
        moments = range(first, len(expected), gap)
        assert train(folder / f"{first}-{gap}", moments, **settings) == expected, moments


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"order": "one step"},
        {"plateau": {"interval": "step", "monitor": "flat"}},
        {"val_check_interval": 3},
        {"accumulate_grad_batches": 3, "max_steps": 5},
    ],
    ids=str,
)
def test_a_stop_skips_no_validation_or_step_of_a_plateau(tmp_path: Path, settings: Any) -> None:
    assert_no_stop_matters(tmp_path, **settings)


@pytest.mark.parametrize("order", ["shuffled", "own generator", "weighted", "stream"])
def test_a_stop_keeps_the_order_of_samples(tmp_path: Path, order: str) -> None:
    assert_no_stop_matters(tmp_path, order=order)


@pytest.mark.parametrize(
    ("settings", "named"),
    [
        ({"order": "counting"}, "Counting"),
        ({"order": "lazy"}, "Lazy"),
        ({"reload_dataloaders_every_n_epochs": 2}, "reload_dataloaders_every_n_epochs"),
    ],
)
def test_what_cannot_be_repeated_is_refused(tmp_path: Path, settings: Any, named: str) -> None:
    with pytest.raises(ValueError, match=named):
        train(tmp_path / "last", range(2, 3), **settings)


def test_an_asynchronous_save_is_waited_for(tmp_path: Path) -> None:
    from lightning.pytorch.plugins import AsyncCheckpointIO, TorchCheckpointIO

    is_awaited = threading.Event()

    class Slow(TorchCheckpointIO):  # type: ignore[misc]
        def save_checkpoint(self, *arguments: Any, **more: Any) -> None:
            assert is_awaited.wait(DEADLINE_S)
            is_awaited.clear()
            super().save_checkpoint(*arguments, **more)

    class Plugin(AsyncCheckpointIO):  # type: ignore[misc]
        def teardown(self) -> None:
            is_awaited.set()
            super().teardown()
            is_awaited.clear()

    stopped = train(tmp_path / "stopped", range(2, 3), plugins=[Plugin(Slow())])
    assert stopped == train(tmp_path / "whole", range(0))
