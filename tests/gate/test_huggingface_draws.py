"""Under the Hugging Face Trainer, a stop changes nothing that the data draws at random."""

import pickle
import random
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from tests.gate.in_process import Events, attempts_in_process  # noqa: F401
from tests.installed import needs

pytestmark = [needs("transformers"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

SAMPLES, STEPS = 4, 10
WORKERS = {"dataloader_num_workers": 1}


class Augmented:
    def __len__(self) -> int:
        return SAMPLES

    def __getitem__(self, at: int) -> dict[str, float]:
        return {"x": at + random.random(), "labels": 0.0}


def train(
    folder: Path,
    signals_at: range,
    is_stream: bool = False,
    order: Any = None,
    loader: Any = None,
    **options: Any,
) -> list[float]:
    """What the model is given and draws, in a run that is started again whenever it is stopped."""
    import torch
    from transformers import Trainer, TrainingArguments, default_data_collator

    from hocket.gate.huggingface_saving import SaveOnSignal, last_checkpoint

    seen = Events([3 * step for step in signals_at])

    class Model(torch.nn.Module):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def forward(self, x: Any, labels: Any) -> Any:
            if self.training:
                for each in x, labels, torch.rand(()):
                    seen.append(each.item())
            return {"loss": (self.weight - x).square().mean()}

    class Stream(torch.utils.data.IterableDataset):  # type: ignore[misc]
        def __iter__(self) -> Any:
            return (Augmented()[at] for at in range(SAMPLES))

    def collate(rows: Any) -> Any:
        return default_data_collator(rows) | {"labels": torch.rand(1)}

    options |= {"per_device_train_batch_size": 1, "use_cpu": True, "disable_tqdm": True}
    for _ in range(STEPS):
        arguments = TrainingArguments(folder, max_steps=STEPS, eval_strategy="epoch", **options)
        data, held_out = Stream() if is_stream else Augmented(), [{"x": 0.0, "labels": 0.0}]
        trainer = Trainer(
            Model(), arguments, collate, data, held_out, callbacks=[SaveOnSignal(harmless=["seen"])]
        )
        if loader:
            trainer.get_train_dataloader = partial(loader, data, collate_fn=collate)
        if order:
            trainer._get_train_sampler = lambda *unused: order
        with suppress(SystemExit):
            trainer.train(resume_from_checkpoint=last_checkpoint(folder))
            return seen
    raise AssertionError("it never ends")


@pytest.mark.parametrize(
    "settings",
    [
        {},
        WORKERS,
        {"is_stream": True},
        {"is_stream": True, **WORKERS},
    ],
    ids=str,
)
def test_a_stop_changes_no_augmentation(tmp_path: Path, settings: Any) -> None:
    expected = train(tmp_path / "whole", range(0), **settings)
    assert len(set(expected)) == 3 * STEPS
    assert train(tmp_path / "stopped", range(2, STEPS, 2), **settings) == expected


@pytest.mark.parametrize("settings", [{}, {"dataloader_num_workers": 2}], ids=str)
def test_a_batch_that_comes_twice_in_an_epoch_is_augmented_anew(
    tmp_path: Path, settings: Any
) -> None:
    expected = train(tmp_path / "whole", range(0), order=[0] * SAMPLES, **settings)
    assert len(set(expected)) == 3 * STEPS
    stopped = train(tmp_path / "stopped", range(1, STEPS, 2), order=[0] * SAMPLES, **settings)
    assert stopped == expected


def test_a_loader_of_the_script_s_own_is_seeded_or_refused(tmp_path: Path) -> None:
    from torch.utils.data import BatchSampler, DataLoader

    own = type("Own", (DataLoader,), {})
    expected = train(tmp_path / "whole", range(0), loader=own)
    assert train(tmp_path / "stopped", range(2, STEPS, 4), loader=own) == expected
    unbatched = partial(DataLoader, batch_size=None, sampler=BatchSampler([0], 1, False))
    with pytest.raises(ValueError, match="batch_size=None"):
        train(tmp_path / "refused", range(0), loader=unbatched)


def test_processes_that_get_the_same_indices_augment_them_apart() -> None:
    from accelerate.data_loader import BatchSamplerShard
    from torch.utils.data import BatchSampler

    from hocket.gate.draws import NumberedBatches, SeededBatches

    shards = [BatchSamplerShard(BatchSampler([0, 0], 1, False), 2, rank) for rank in range(2)]
    (first,), (second,) = map(NumberedBatches, shards)
    batches = SeededBatches(Augmented(), list)
    assert first == second
    assert batches.__getitems__(first) != batches.__getitems__(second)


def test_a_stop_changes_nothing_that_evaluation_s_workers_draw(tmp_path: Path) -> None:
    """The setting is refused only where the loader for training has it."""
    import torch
    from transformers import Trainer, TrainingArguments

    from hocket.gate.huggingface_saving import SaveOnSignal, last_checkpoint

    class Model(torch.nn.Module):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def forward(self, x: Any, labels: Any) -> Any:
            if not self.training:
                seen.append(x.item())
            return {"loss": (self.weight - x).square().mean()}

    class OwnLoader(Trainer):  # type: ignore[misc]
        def get_train_dataloader(self) -> Any:
            return self.accelerator.prepare(torch.utils.data.DataLoader(self.train_dataset))

    options: Any = {"per_device_eval_batch_size": 1, "use_cpu": True, "disable_tqdm": True}
    options |= {"eval_strategy": "epoch", "dataloader_persistent_workers": True, **WORKERS}
    runs: list[list[float]] = []
    for stop_at in 0, SAMPLES:
        seen = Events([stop_at])
        runs.append(seen)
        for _ in range(2):
            arguments = TrainingArguments(folder := tmp_path / str(stop_at), **options)
            data = Augmented()
            trainer = OwnLoader(
                Model(), arguments, None, data, data, callbacks=[SaveOnSignal(harmless=["seen"])]
            )
            with suppress(SystemExit):
                trainer.train(resume_from_checkpoint=last_checkpoint(folder))
    assert len(set(runs[0])) == 3 * SAMPLES
    assert runs[1] == runs[0]


def test_the_dataset_s_stand_in_passes_changes_on_and_can_go_to_a_worker() -> None:
    from hocket.gate.draws import SeededBatches

    dataset: Any = Augmented()
    batches = SeededBatches(dataset, list)
    batches.strength = 2
    assert dataset.strength == batches.strength == 2
    assert pickle.loads(pickle.dumps(batches)).__getitems__([1]) == batches.__getitems__([1])


def test_a_callback_may_use_the_loader_as_it_would_without_ours(tmp_path: Path) -> None:
    import torch
    from transformers import Trainer, TrainerCallback, TrainingArguments, default_data_collator

    from hocket.gate.huggingface_saving import SaveOnSignal

    labels_seen, draws = [], set()

    class Model(torch.nn.Linear):  # type: ignore[misc]
        def forward(self, x: Any, labels: Any) -> Any:
            labels_seen.append(labels.item())
            draws.add(torch.rand(()).item())
            return {"loss": self.weight.square().sum()}

    class Collator:
        label = 0.0

        def __call__(self, rows: Any) -> Any:
            return default_data_collator(rows) | {"labels": torch.tensor([self.label])}

    class Curious(TrainerCallback):  # type: ignore[misc]
        def on_step_begin(self, *unused: object, train_dataloader: Any, **more: object) -> None:
            next(iter(train_dataloader.base_dataloader))

        def on_epoch_end(self, *unused: object, train_dataloader: Any, **more: object) -> None:
            train_dataloader.collate_fn.label = 1.0

    options: Any = {"per_device_train_batch_size": 1, "use_cpu": True, "disable_tqdm": True}
    arguments = TrainingArguments(tmp_path, num_train_epochs=2, **options)
    trainer = Trainer(Model(1, 1), arguments, Collator(), Augmented(), callbacks=[Curious()])
    trainer._get_collator_with_removed_columns = lambda collator, **unused: collator
    trainer.add_callback(SaveOnSignal())
    trainer.train()
    assert (len(draws), labels_seen) == (2 * SAMPLES, [0] * SAMPLES + [1] * SAMPLES)
