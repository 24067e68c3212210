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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may mean to change them")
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
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any other set-up")
def test_a_first_hook_does_not_take_the_resumed_weights_for_the_first(tmp_path: Path) -> None:
    habit = """
import lightning
class First(lightning.Callback):
    def on_train_start(self, trainer, model): model.first = model.b.weight.detach().clone()
callbacks = [First()]
def at_end(model): model.b.weight.data.lerp_(model.first, 0.5)
"""
    assert_same(tmp_path, LIGHTNING, habit, range(3, 4))


@needs("lightning")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any other stream")
def test_a_stream_that_cannot_be_rewound_loses_no_batch(tmp_path: Path) -> None:
    habit = """
class Piped(torch.utils.data.IterableDataset):
    def __iter__(self, rows=iter(range(6))):
        return ({"x": torch.tensor([row]).float(), "labels": 0.0} for row in rows)
data = Piped()
"""
    recipe = LIGHTNING.replace("max_epochs=3", "max_epochs=1")
    assert train(tmp_path, recipe, habit, range(0))[1] == 6 + 1


LOADED_ONCE = {
    "a part that is not saved": """
    def on_fit_start(self, trainer, model): model.c = torch.nn.PReLU().requires_grad_(False)
    def on_save_checkpoint(self, trainer, model, saved): del saved["state_dict"]["c.weight"]
""",
    "a state that becomes a module": """
    part = None
    def on_fit_start(self, trainer, model):
        saved, self.part = self.part, copy.deepcopy(model.a)
        if saved: self.part.load_state_dict(saved)
    def state_dict(self): return self.part.state_dict()
    def load_state_dict(self, saved): self.part = saved
""",
    "an entry that is taken out": """
    def on_train_start(self, trainer, model): pass
    def on_save_checkpoint(self, trainer, model, saved): saved["mine"] = 1
    def on_load_checkpoint(self, trainer, model, saved): saved.pop("mine")
""",
}


@needs("lightning")
@pytest.mark.parametrize("hooks", LOADED_ONCE)
def test_a_first_hook_causes_no_second_load(tmp_path: Path, hooks: str) -> None:
    habit = f"import lightning\nclass First(lightning.Callback):{LOADED_ONCE[hooks]}"
    recipe = LIGHTNING.replace("on_train_epoch_start", "unused")
    assert_same(tmp_path, recipe, habit + "callbacks = [First()]", range(5, 6), AT_END)


@pytest.mark.parametrize(("recipe", "base", "hook"), STARTS[1:])
def test_a_first_hook_may_keep_the_optimizer_s_groups(
    tmp_path: Path, recipe: str, base: str, hook: str
) -> None:
    habit = f"""
import {base.partition(".")[0]}
class First({base}):
    def {hook}(self, *unused, optimizer=None, **more):
        model.groups = (optimizer or trainer.optimizers[0]).param_groups
def in_step(model): return model.groups[0].update(lr=random.random()) or 0.0
callbacks, trusted = [First()], [*trusted, "model.groups"]
"""
    assert_same(tmp_path, recipe.replace("on_train_epoch_start", "unused"), habit, range(5, 6))


@needs("lightning")
@pytest.mark.xfail(strict=True, raises=KeyError, reason="an epoch's start is undone by a load")
def test_an_epoch_s_start_causes_no_second_load(tmp_path: Path) -> None:
    hooks = LOADED_ONCE["an entry that is taken out"]
    habit = f"import lightning\nclass First(lightning.Callback):{hooks}callbacks = [First()]"
    assert_same(tmp_path, LIGHTNING, habit, range(5, 6))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second load replaces them")
@pytest.mark.parametrize("recipe", RECIPES)
def test_an_epoch_s_start_may_keep_the_optimizer_s_groups(tmp_path: Path, recipe: str) -> None:
    habit = """
def at_epoch_start(model):
    model.groups = (getattr(trainer, "optimizer", None) or trainer.optimizers[0]).param_groups
def in_step(model): return model.groups[0].update(lr=random.random()) or 0.0
trusted = [*trusted, "model.groups"]
"""
    assert_same(tmp_path, recipe, habit, range(5, 6))


@needs("lightning")
def test_a_hook_that_lasts_for_one_training_is_not_awaited_in_the_next(tmp_path: Path) -> None:
    habit = """
import lightning
class Watch(lightning.Callback):
    def on_train_start(self, trainer, model):
        self.handle = model.a.register_forward_hook(lambda *unused: None)
    def on_train_end(self, *unused): self.handle.remove()
callbacks = [Watch()]
"""
    assert_same(tmp_path, LIGHTNING + ONE_MORE[LIGHTNING], habit, IN_SECOND)


@needs("lightning")
def test_no_second_training_goes_on_with_a_hook_that_the_first_removed(tmp_path: Path) -> None:
    habit = """
def set_up(model): model.handle = model.a.register_forward_hook(lambda *given: given[2] * 2)
def at_end(model): is_warm or model.handle.remove()
"""
    with pytest.raises(ValueError, match=r"model\.a\.hooks"):
        train(tmp_path, LIGHTNING + BETWEEN + ONE_MORE[LIGHTNING], habit, IN_SECOND)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the rest of the script might read it")
@pytest.mark.parametrize("recipe", RECIPES)
def test_what_a_finished_training_left_unread_is_not_refused(tmp_path: Path, recipe: str) -> None:
    habit = """
def in_step(model):
    if not is_warm: model.noise = torch.distributions.Normal(1.0, 1.0)
    return 0.0
"""
    assert_same(tmp_path, recipe + BETWEEN + ONE_MORE[recipe], habit, IN_SECOND)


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
