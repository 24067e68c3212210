"""The Hugging Face Trainer's callback in one process, stopped at every moment of a run."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from tests.gate.in_process import Events, attempts_in_process  # noqa: F401
from tests.installed import needs

pytestmark = [needs("transformers"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

BEST = {"load_best_model_at_end": True, "metric_for_best_model": "loss"}
EPOCHS = {"eval_strategy": "epoch", "save_strategy": "epoch", **BEST}
STEPS = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 4, **BEST}


def train(
    folder: Path, signals_at: range, patience: int = 0, is_stream: bool = False, **options: Any
) -> list[object]:
    """All that happens in a run, which is started again each time that it is stopped."""
    import torch
    from transformers import EarlyStoppingCallback, Trainer, TrainingArguments

    from hocket.gate.huggingface_saving import SaveOnSignal, last_checkpoint

    events = Events(signals_at)

    class Model(torch.nn.Module):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def forward(self, x: Any, labels: Any) -> Any:
            events.append((self.training, x.tolist(), self.weight.item()))
            aim = x if self.training else 0.58  # which it passes at step 6
            return {"loss": (self.weight - aim).square().mean()}

    class Stream(torch.utils.data.IterableDataset):  # type: ignore[misc]
        def __iter__(self) -> Any:
            return iter(rows)

    rows = [{"x": 5.0 + at, "labels": 0.0} for at in range(3)]
    usual = {"per_device_train_batch_size": 1, "learning_rate": 0.1, "use_cpu": True}
    usual |= {"disable_tqdm": True, "num_train_epochs": 3, "save_total_limit": 2}
    for _ in range(50):
        arguments = TrainingArguments(folder, **{"lr_scheduler_type": "constant"} | usual | options)
        callbacks = [
            SaveOnSignal(harmless=["events"]),
            *[EarlyStoppingCallback(patience)] * bool(patience),
        ]
        model, data = Model(), Stream() if is_stream else rows
        trainer = Trainer(
            model, arguments, train_dataset=data, eval_dataset=rows, callbacks=callbacks
        )
        with suppress(SystemExit):
            trainer.train(resume_from_checkpoint=last_checkpoint(folder))
            return [*events, trainer.state.global_step, model.weight.item()]
    raise AssertionError("it never ends")


def assert_no_stop_matters(folder: Path, **settings: Any) -> None:
    expected = train(folder / "whole", range(0), **settings)
    for first, gap in (1, 1), (1, 3), (2, 3), (3, 3):
        moments = range(first, len(expected) - 1, gap)
        assert train(folder / f"{first}-{gap}", moments, **settings) == expected, moments


@pytest.mark.parametrize(
    "settings",
    [
        {"max_steps": 7},
        {"max_steps": 5, "gradient_accumulation_steps": 2, "eval_strategy": "epoch"},
        {**EPOCHS, "num_train_epochs": 2},
        {**EPOCHS, "save_strategy": "best", "per_device_train_batch_size": 3},
        {**EPOCHS, "lr_scheduler_type": "reduce_lr_on_plateau", "eval_on_start": True},
        {"eval_strategy": "epoch", "save_steps": 3},
        STEPS,
        {"is_stream": True, "max_steps": 8, "eval_strategy": "epoch"},
        {"is_stream": True, "max_steps": 5, "gradient_accumulation_steps": 2},
    ],
    ids=str,
)
def test_a_stop_at_any_moment_changes_nothing(tmp_path: Path, settings: Any) -> None:
    assert_no_stop_matters(tmp_path, **settings)


@pytest.mark.parametrize(
    "settings",
    [
        EPOCHS,
        {**EPOCHS, "restore_callback_states_from_checkpoint": True},
        STEPS,
        {"eval_strategy": "epoch", "metric_for_best_model": "loss"},
    ],
    ids=str,
)
def test_a_stop_does_not_put_off_early_stopping(tmp_path: Path, settings: Any) -> None:
    assert_no_stop_matters(tmp_path, patience=2, num_train_epochs=9, **settings)


def test_a_finished_run_can_be_made_longer(tmp_path: Path) -> None:
    train(tmp_path, range(0), max_steps=4)
    assert train(tmp_path, range(0), max_steps=5)[-2] == 5


def test_skipping_no_data_is_refused(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="ignore_data_skip"):
        train(tmp_path, range(0), ignore_data_skip=True)
