"""A stop must not change what comes before and after a training, such as another one."""

from pathlib import Path

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.gate.test_state_outside_checkpoints import LIGHTNING, RECIPES, STEPS, TRAINER, train
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

ONE_MORE = {
    LIGHTNING: """
second = folder / "second"
trainer = lightning.Trainer(barebones=True, callbacks=[SaveOnSignal(second, trusted)], max_epochs=1)
trainer.fit(model, loader, ckpt_path=second if second.exists() else None)
""",
    TRAINER: """
arguments.output_dir, arguments.num_train_epochs = str(folder / "second"), 1
trainer = Trainer(model, arguments, None, data, callbacks=[SaveOnSignal(trusted)])
trainer.train(resume_from_checkpoint=last_checkpoint(folder / "second"))
""",
}
BETWEEN = 'is_warm, SETTINGS["scale"] = True, random.random() + torch.rand(()).item()'
AT_END, IN_SECOND = range(STEPS, STEPS + 1), range(STEPS + 1, STEPS + 2)


def assert_same(folder: Path, recipe: str, habit: str, *stops: range) -> None:
    expected = train(folder / "whole", recipe, habit, range(0))
    for at, moments in enumerate(stops):
        assert train(folder / str(at), recipe, habit, moments) == expected, moments


@pytest.mark.parametrize("recipe", RECIPES)
def test_a_second_training_has_what_the_first_changed(tmp_path: Path, recipe: str) -> None:
    habit = """
def set_up(model): model.temperature = 1.0
def in_step(model):
    model.temperature *= 1.0 if is_warm else 0.8
    return model.temperature
"""
    assert_same(tmp_path, recipe + BETWEEN + ONE_MORE[recipe], habit, IN_SECOND, AT_END)


@pytest.mark.parametrize("recipe", RECIPES)
def test_no_second_training_goes_on_without_the_hooks_of_the_first(
    tmp_path: Path, recipe: str
) -> None:
    habit = """
def in_step(model):
    global count
    if (count := count + 1) == 2:
        model.a.register_forward_hook(lambda part, given, result: result * 2)
    return 0.0
"""
    with pytest.raises(ValueError, match=r"model\.a\.hooks"):
        train(tmp_path, recipe + ONE_MORE[recipe], habit, IN_SECOND)


@pytest.mark.parametrize("recipe", RECIPES)
def test_a_finished_training_can_be_given_more_epochs(tmp_path: Path, recipe: str) -> None:
    habit = "def at_epoch_end(model): model.unsaved, model.rate = object(), 1\n"
    habit += "def in_step(model): return seen.append(getattr(model, 'rate', 0)) or 0.0\n"
    habit += "seen = []\ndef after(model): return seen[-1]\n"
    more = {
        LIGHTNING: "trainer.fit_loop.max_epochs = 4\ntrainer.fit(model, loader, ckpt_path=path)",
        TRAINER: "arguments.num_train_epochs = 4\ntrainer.train(last_checkpoint(folder))",
    }
    (_, rate), steps = train(tmp_path, f"{recipe}model.rate = 2\n{more[recipe]}", habit, range(0))
    assert (rate, steps) == (2, STEPS + 3 + 1)


STARTS = [
    pytest.param(LIGHTNING, "lightning.Callback", hook, marks=needs("lightning"), id=hook)
    for hook in ("on_fit_start", "on_train_start")
] + [
    pytest.param(
        TRAINER,
        "transformers.TrainerCallback",
        "on_train_begin",
        id="on_train_begin",
        marks=needs("transformers"),
    )
]


@pytest.mark.parametrize(("recipe", "base", "hook"), STARTS)
def test_a_first_hook_does_not_overwrite_the_resumed_weights(
    tmp_path: Path, recipe: str, base: str, hook: str
) -> None:
    habit = f"""
import {base.partition(".")[0]}
class First({base}):
    def {hook}(self, *unused, **more): torch.nn.init.normal_(model.b.weight)
callbacks = [First()]
"""
    recipe = recipe.replace("on_train_epoch_start", "unused")  # which has them loaded again
    assert_same(tmp_path, recipe, habit, range(3, STEPS + 1, 2))


@needs("lightning")
@pytest.mark.parametrize("where", ["None", "tempfile.mkdtemp(dir=folder)"])
def test_a_stop_keeps_the_best_model_when_its_folder_changes(tmp_path: Path, where: str) -> None:
    habit = f"""
import tempfile
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
callbacks = [best := ModelCheckpoint({where}, monitor="error")]
options = dict(logger=CSVLogger(folder), enable_progress_bar=False)
def at_epoch_end(model): model.log("error", float(model.current_epoch))
def after(model): return torch.load(best.best_model_path)["epoch"], best.best_model_score
"""
    assert_same(tmp_path, LIGHTNING.replace("barebones=True, ", ""), habit, range(5, 6))


@needs("lightning")
@pytest.mark.parametrize("name", ["LearningRateFinder", "BatchSizeFinder"])
def test_a_finder_is_refused(tmp_path: Path, name: str) -> None:
    habit = f"""
from lightning.pytorch.callbacks import {name}
class Idle({name}):
    def setup(self, *unused, **more): pass
    on_fit_start = setup
callbacks = [Idle()]
"""
    with pytest.raises(ValueError, match=f"{name}.*Tuner"):
        train(tmp_path, LIGHTNING, habit, range(0))


@needs("lightning")
def test_the_tuner_may_search_before_training(tmp_path: Path) -> None:
    search = """
real, step, model.lr = step, nothing, 0.1
lightning.pytorch.tuner.Tuner(trainer).lr_find(model, loader, num_training=3)
step = real
trainer.fit("""
    habit = "options = dict(default_root_dir=folder)"
    assert_same(tmp_path, LIGHTNING.replace("\ntrainer.fit(", search), habit, range(5, 6))


@pytest.mark.parametrize("recipe", RECIPES)
def test_a_partial_of_the_script_s_function_is_its_hook(tmp_path: Path, recipe: str) -> None:
    habit = """
import functools
def masked(gradient, mask): return gradient * mask
def in_step(model):
    global is_warm
    is_warm = is_warm or bool(model.a.weight.register_hook(functools.partial(masked, mask=0.0)))
    return 0.0
"""
    with pytest.raises(ValueError, match=r"model\.a\.weight\.hooks"):
        train(tmp_path, recipe, habit, range(4, 5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an epoch's meter")
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_second_training_has_an_object_that_a_hook_of_the_first_made(
    tmp_path: Path, recipe: str
) -> None:
    habit = """
def set_up(model): model.noise = None
def at_epoch_start(model):
    if not is_warm: model.noise = torch.distributions.Normal(1.0, 1.0)
def in_step(model): return model.noise.sample() if model.noise else 0.0
"""
    assert_same(tmp_path, recipe + BETWEEN + ONE_MORE[recipe], habit, IN_SECOND)


@needs("transformers")
@pytest.mark.parametrize(
    "limit",
    [
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is deleted")
        ),
        2,
    ],
)
def test_the_last_checkpoint_outlasts_a_better_one(tmp_path: Path, limit: int) -> None:
    habit = f"""
options = dict(eval_strategy="epoch", save_strategy="epoch", metric_for_best_model="error")
options |= dict(save_total_limit={limit}, greater_is_better=False)
def measure(unused): return dict(error=trainer.state.epoch)
real = step
def step(): return model.training and real()
def in_step(model):
    global count
    return (count := count + model.training)
"""
    recipe = TRAINER.replace("None, data,", "None, data, data, compute_metrics=measure,")
    whole = train(tmp_path / "whole", recipe, habit, range(0))
    assert train(tmp_path / "stopped", recipe, habit, AT_END)[0] == whole[0]
