"""Lightning's callback in one process, stopped at every step of a run in turn."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from tests.gate.in_process import Events, attempts_in_process  # noqa: F401
from tests.installed import needs

pytestmark = [needs("lightning"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]


def train(path: Path, signal_at: int | None, samples: int, **options: Any) -> list[object]:
    """All that happens in a run, and in a second attempt if the first is signalled."""
    import lightning
    import torch
    from torch.utils.data import DataLoader, DistributedSampler

    from hocket.gate.lightning_saving import SaveOnSignal

    events = Events([signal_at])

    class Model(lightning.LightningModule):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.ones(()))

        def training_step(self, batch: Any) -> Any:
            events.append((int(batch), self.weight.item()))
            return (self.weight * batch - 1).square().sum()

        def validation_step(self, batch: Any) -> None:
            events.append("validation")
            self.trainer.should_stop |= self.current_epoch == 2  # as EarlyStopping does

        def configure_optimizers(self) -> Any:
            optimizer = torch.optim.Adam(self.parameters(), 0.1)
            return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)]

    for _ in range(1 if signal_at is None else 2):
        sampler = DistributedSampler(range(samples), num_replicas=1, rank=0)
        loaders = DataLoader(range(samples), sampler=sampler, num_workers=1), DataLoader([0])
        trainer = lightning.Trainer(
            barebones=True, callbacks=[SaveOnSignal(path, harmless=["events"])], **options
        )
        with suppress(SystemExit):
            trainer.fit(Model(), *loaders, ckpt_path=path if path.exists() else None)
    return events


@pytest.mark.parametrize(
    ("samples", "options"),
    [
        (3, {"max_epochs": 2}),
        (3, {"max_epochs": 9}),
        (3, {"max_steps": 8}),
        (5, {"max_epochs": 2, "accumulate_grad_batches": 2}),
        (1, {"max_epochs": 3}),
        (1, {"max_steps": 3}),
    ],
)
def test_a_stop_at_any_moment_changes_nothing(tmp_path: Path, samples: int, options: Any) -> None:
    expected = train(tmp_path / "whole", None, samples, **options)
    for moment in range(1, len(expected) + 1):
        assert train(tmp_path / str(moment), moment, samples, **options) == expected, moment


def test_a_save_that_fails_leaves_the_last_checkpoint_whole(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def disk_fills(source: str, destination: str) -> None:
        Path(destination).write_bytes(b"half")
        raise OSError("No space left on device")

    train(path := tmp_path / "last", None, 3, max_epochs=1)
    before = path.read_bytes()
    monkeypatch.setattr("shutil.move", disk_fills)
    with pytest.raises(OSError, match="No space"):
        train(path, None, 3, max_epochs=2)
    assert path.read_bytes() == before
