"""Scripts that a rule against some loss of state once harmed, and what sparing them costs."""

from pathlib import Path

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.gate.test_state_outside_checkpoints import LIGHTNING, RECIPES, STEPS, train
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]


@pytest.mark.parametrize("recipe", RECIPES)
def test_no_flag_is_restored_without_its_hook_beside_the_model(tmp_path: Path, recipe: str) -> None:
    habit = """
teacher = torch.nn.Identity()
def in_step(model):
    if not hasattr(model, "is_hooked"):
        model.handle = teacher.register_forward_hook(lambda part, given, result: result * 2)
        model.is_hooked = True
    return teacher(1.0)
"""
    with pytest.raises(ValueError, match=r"trusted=\['model.is_hooked'\]"):
        train(tmp_path, recipe, habit, range(4, 5))


KILLED = """
def at_end(model):
    if not (folder / "killed").exists():
        (folder / "killed").touch()
        raise SystemExit
    model.a.weight.data.lerp_(getattr(model, "initial", model.b.weight.data), 0.5)
"""
BEFORE_A_KILL = {
    "a meter": "def at_epoch_start(model): model.meter = Noise()",
    "a lazy layer": "def set_up(model): model.a = torch.nn.LazyLinear(1)",
    "a copy of the first weights": """
import lightning
class First(lightning.Callback):
    def on_train_start(self, trainer, model): model.initial = model.a.weight.detach().clone()
callbacks = [First()]
""",
}


@needs("lightning")
@pytest.mark.parametrize("habit", BEFORE_A_KILL)
def test_a_kill_in_the_last_hook_changes_no_weight(tmp_path: Path, habit: str) -> None:
    (tmp_path / "killed").touch()
    script = KILLED + BEFORE_A_KILL[habit]
    expected, _ = train(tmp_path, LIGHTNING, script, range(0))
    assert train(tmp_path / "cut", LIGHTNING, script, range(0))[0] == expected


@needs("lightning")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its last hook may need the meter")
def test_no_run_that_is_killed_in_its_last_hook_is_trained_again(tmp_path: Path) -> None:
    assert train(tmp_path, LIGHTNING, KILLED + BEFORE_A_KILL["a meter"], range(0))[1] == STEPS + 1
