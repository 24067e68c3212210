"""Options of the framework's own that a script assigns while it trains."""

from pathlib import Path

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.gate.test_state_outside_checkpoints import (
    LIGHTNING,
    RECIPES,
    TRAINER,
    assert_no_stop_matters,
)
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

# A global variable that the script's code names is watched in any case.
UNNAMED = {"trainer = lightning": "fitter = lightning", "trainer.fit": "fitter.fit"}
CLIPPING = {
    LIGHTNING: ("gradient_clip_val", "model.trainer"),
    TRAINER: ("max_grad_norm", "trainer.args"),
}
OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it was read before the resume")


def unnamed(recipe: str) -> str:
    for old, new in UNNAMED.items():
        recipe = recipe.replace(old, new)
    return recipe


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("hook", ["at_epoch_start", "at_epoch_end"])
def test_a_stop_keeps_the_clipping(tmp_path: Path, recipe: str, hook: str) -> None:
    option, holder = CLIPPING[recipe]
    habit = f"options = dict({option}=1.0)\ndef {hook}(model): {holder}.{option} /= 10\n"
    assert_no_stop_matters(tmp_path, unnamed(recipe), habit)


@needs("lightning")
def test_a_stop_keeps_a_limit_on_the_batches(tmp_path: Path) -> None:
    habit = """
options = dict(reload_dataloaders_every_n_epochs=1)
def at_epoch_end(model): model.trainer.limit_train_batches = 2
"""
    assert_no_stop_matters(tmp_path, unnamed(LIGHTNING), habit)


@OPEN
@needs("transformers")
def test_a_stop_keeps_a_ramp_of_the_accumulation(tmp_path: Path) -> None:
    habit = "def at_epoch_end(model): trainer.args.gradient_accumulation_steps = 2"
    assert_no_stop_matters(tmp_path, TRAINER, habit)


@OPEN
@needs("transformers")
def test_a_stop_keeps_the_loss_that_is_logged_next(tmp_path: Path) -> None:
    habit = """
import transformers
class Acts(transformers.TrainerCallback):
    def on_log(self, *unused, logs, model, **more): model.a.bias.data.add_(logs.get("loss", 0))
callbacks, options = [Acts()], dict(logging_steps=2)
"""
    assert_no_stop_matters(tmp_path, TRAINER, habit)
