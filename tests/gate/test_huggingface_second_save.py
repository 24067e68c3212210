"""A step that the Trainer has saved is saved again once its epoch has ended."""

from pathlib import Path

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.gate.test_state_outside_checkpoints import STEPS, TRAINER, train
from tests.installed import needs

pytestmark = [needs("transformers"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]


EXPORTS = """
options = dict(save_steps=3, save_total_limit={limit})
def at_epoch_end(model):
    export = folder / f"checkpoint-{{trainer.state.global_step}}" / "export"
    export.mkdir(), (export / "model").touch()
"""


@pytest.fixture(autouse=True)
def times_alike(monkeypatch: pytest.MonkeyPatch) -> None:
    """The Trainer then orders its checkpoints by their names."""
    monkeypatch.setattr("os.path.getmtime", lambda path: 0.0)


def checkpoints(folder: Path) -> list[str]:
    return sorted(each.name for each in folder.glob("*checkpoint-*"))


@pytest.mark.parametrize("limit", [1, 2])
def test_it_costs_no_checkpoint(tmp_path: Path, limit: int) -> None:
    _, steps = train(tmp_path, TRAINER, EXPORTS.format(limit=limit), range(3, 4))
    assert (steps, checkpoints(tmp_path)) == (STEPS + 1, ["checkpoint-6", "checkpoint-9"][-limit:])


def test_it_keeps_what_others_put_in_the_checkpoint(tmp_path: Path) -> None:
    train(tmp_path, TRAINER, EXPORTS.format(limit=None), range(3, 4))
    assert len(list(tmp_path.glob("checkpoint-*/export/model"))) == 3


def test_the_first_save_serves_if_the_second_is_cut_short(tmp_path: Path) -> None:
    habit = """
import transformers
options, usual = dict(save_steps=3), transformers.Trainer.save_model
def die(*unused, **more):
    transformers.Trainer.save_model = usual
    raise SystemExit
def at_epoch_end(model):
    if trainer.state.global_step == 3 and not (folder / "died").exists():
        (folder / "died").touch()
        transformers.Trainer.save_model = die
"""
    assert train(tmp_path, TRAINER, habit, range(3, 4))[1] == STEPS + 1
