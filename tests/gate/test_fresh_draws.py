"""The callbacks must not make data repeat itself that would be fresh without them."""

import random
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from tests.gate.in_process import Events, attempts_in_process  # noqa: F401
from tests.gate.test_huggingface_draws import SAMPLES, WORKERS, Augmented
from tests.gate.test_huggingface_draws import train as train_with_trainer
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]


def train_twice(folder: Path, stop_at: int = 0) -> list[float]:
    """What the model is given. After a stop, a new Trainer resumes the second training alone."""
    import torch
    from transformers import Trainer, TrainingArguments

    from hocket.gate.huggingface_saving import SaveOnSignal

    seen = Events([stop_at])

    class Model(torch.nn.Module):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def forward(self, x: Any, labels: Any) -> Any:
            seen.append(x.item())
            return {"loss": (self.weight - x).square().mean()}

    def new_trainer() -> Any:
        options = {"per_device_train_batch_size": 1, "use_cpu": True, "disable_tqdm": True}
        arguments = TrainingArguments(folder, max_steps=SAMPLES, **options)
        return Trainer(
            Model(), arguments, None, Augmented(), callbacks=[SaveOnSignal(harmless=["seen"])]
        )

    trainer = new_trainer()
    trainer.train()
    with suppress(SystemExit):
        trainer.train()
    if stop_at:
        new_trainer().train(resume_from_checkpoint=str(folder / f"checkpoint-{stop_at - SAMPLES}"))
    return seen


@needs("transformers")
def test_a_trainer_that_trains_again_draws_anew(tmp_path: Path) -> None:
    expected = train_twice(tmp_path / "whole")
    assert len(set(expected)) == 2 * SAMPLES
    assert train_twice(tmp_path / "stopped", stop_at=SAMPLES + 2) == expected


@needs("transformers")
@pytest.mark.parametrize("is_stream", [True, False])
def test_the_trainer_refuses_workers_that_may_hold_a_state(tmp_path: Path, is_stream: bool) -> None:
    options: Any = {**WORKERS, "dataloader_persistent_workers": True}
    with pytest.raises(ValueError, match="persistent_workers"):
        train_with_trainer(tmp_path, range(2, 3), is_stream=is_stream, **options)


def fit_in_persistent_workers(folder: Path, dataset: Any) -> list[float]:
    import lightning
    import torch

    from hocket.gate.lightning_saving import SaveOnSignal

    seen: list[float] = []

    class Model(lightning.LightningModule):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def training_step(self, batch: Any) -> Any:
            seen.append(batch.item())
            return (self.weight - batch).square()

        def configure_optimizers(self) -> Any:
            return torch.optim.SGD(self.parameters(), lr=0.1)

    trainer = lightning.Trainer(
        callbacks=[SaveOnSignal(folder / "last.ckpt")],
        max_epochs=2,
        accelerator="cpu",
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
    )
    loader = torch.utils.data.DataLoader(dataset, num_workers=1, persistent_workers=True)
    trainer.fit(Model(), loader)
    return seen


@needs("lightning")
def test_under_lightning_persistent_workers_keep_a_stream_s_place(tmp_path: Path) -> None:
    import torch

    class GoesOn(torch.utils.data.IterableDataset):  # type: ignore[misc]
        place = 0

        def __iter__(self) -> Any:
            self.place += SAMPLES
            return iter(range(self.place - SAMPLES, self.place))

    assert len(set(fit_in_persistent_workers(tmp_path, GoesOn()))) == 2 * SAMPLES


class HasOwnGenerator:
    def __init__(self) -> None:
        self._generator = random.Random(0)

    def __len__(self) -> int:
        return SAMPLES

    def __getitem__(self, at: int) -> float:
        return at + self._generator.random()


@needs("lightning")
def test_under_lightning_persistent_workers_keep_a_dataset_s_own_generator(tmp_path: Path) -> None:
    assert len(set(fit_in_persistent_workers(tmp_path, HasOwnGenerator()))) == 2 * SAMPLES
