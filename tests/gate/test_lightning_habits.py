"""Less usual ways to write a Lightning module, and to go on with its training."""

from pathlib import Path

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.gate.test_state_outside_checkpoints import (
    LIGHTNING,
    STEPS,
    assert_no_stop_matters,
    train,
)
from tests.installed import needs

pytestmark = [needs("lightning"), pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

LOGGING = LIGHTNING.replace(
    "barebones=True", "logger=False, enable_checkpointing=False, enable_progress_bar=False"
)
SELDOM = """
import torchmetrics
def set_up(model): model.mean = torchmetrics.MeanMetric()
def in_step(model):
    value = torch.rand(())
    if model.global_step % 3 in {steps}:
        {log}
    return 0.0
def at_epoch_end(model): model.a.bias.data.add_(model.trainer.callback_metrics["{name}"])
"""


@pytest.mark.parametrize("steps", [[0], [0, 2]], ids=str)
@pytest.mark.parametrize(
    ("name", "log"),
    [
        ("rare_epoch", 'model.log("rare", value, on_epoch=True, batch_size=2)'),
        ("rare", 'model.log("rare", value, on_epoch=True, on_step=False, reduce_fx="max")'),
        ("rare", 'model.mean(value), model.log("rare", model.mean, on_epoch=True, on_step=False)'),
    ],
    ids=["mean", "max", "metric"],
)
def test_a_stop_keeps_a_metric_that_few_steps_log(
    tmp_path: Path, name: str, log: str, steps: list[int]
) -> None:
    assert_no_stop_matters(tmp_path, LOGGING, SELDOM.format(steps=steps, log=log, name=name))


@pytest.mark.parametrize(("epochs", "steps"), [(3, 3), (4, 12)])
def test_a_training_that_stopped_early_goes_on_only_if_it_is_given_more(
    tmp_path: Path, epochs: int, steps: int
) -> None:
    habit = "def at_epoch_end(model): model.trainer.should_stop = True"
    assert train(tmp_path, LIGHTNING, habit, range(0))[1] == 3 + 1
    again = LIGHTNING.replace("max_epochs=3", f"max_epochs={epochs}")
    assert train(tmp_path, again, "", range(0))[1] == steps - 3 + 1


TIMED = """
import lightning
from lightning.pytorch.callbacks import Timer
class Late(Timer):
    def time_elapsed(self, stage="train"): return {used_s} * trainer.global_step
callbacks = [Late(dict(seconds={most_s}))]
def at_epoch_end(model): model.trainer.should_stop = True
"""


@pytest.mark.parametrize(("used_s", "goes_on"), [(5, True), (0, False)])
def test_more_time_counts_only_if_the_time_had_run_out(
    tmp_path: Path, used_s: int, goes_on: bool
) -> None:
    train(tmp_path, LOGGING, TIMED.format(used_s=used_s, most_s=15), range(0))
    _, steps = train(tmp_path, LOGGING, TIMED.format(used_s=used_s, most_s=99), range(0))
    assert (steps > 1) == goes_on


def test_a_script_may_have_a_timer_of_its_own(tmp_path: Path) -> None:
    habit = "import lightning\nclass Timer(lightning.Callback): pass\ncallbacks = [Timer()]"
    own_loop = "trainer.fit_loop.__class__ = type('Own', (type(trainer.fit_loop),), {})\n"
    recipe = LIGHTNING.replace("trainer.fit(", own_loop + "trainer.fit(")
    assert train(tmp_path, recipe, habit, range(2, 3))[1] == STEPS + 1


def test_a_limit_that_a_hook_sets_is_not_taken_for_more(tmp_path: Path) -> None:
    habit = """
import lightning
class Limits(lightning.Callback):
    def on_fit_start(self, trainer, model): trainer.fit_loop.epoch_loop.max_steps = 8
callbacks = [Limits()]
def at_epoch_end(model): model.trainer.should_stop = True
"""
    assert [train(tmp_path, LIGHTNING, habit, range(0))[1] for _ in range(2)] == [3 + 1, 1]


def test_a_step_that_draws_its_own_batches_is_refused(tmp_path: Path) -> None:
    own = "dataloader_iter):\n        batch, at, _ = next(dataloader_iter)"
    with pytest.raises(ValueError, match="dataloader_iter"):
        train(tmp_path, LIGHTNING.replace("batch, at):", own), "", range(0))


def test_a_module_that_steps_its_bare_optimizers_is_stopped(tmp_path: Path) -> None:
    recipe = LIGHTNING.replace("self.optimizers()", "self.optimizers(use_pl_optimizer=False)")
    habit = """
def set_up(model):
    model.automatic_optimization = False
    with (folder / "attempts").open("a") as file: file.write(".")
"""
    assert_no_stop_matters(tmp_path, recipe, habit)
    assert (tmp_path / "twice" / "attempts").read_text() == "..."


def test_a_stop_waits_for_the_step_of_a_module_that_sums_its_losses(tmp_path: Path) -> None:
    habit = """
def set_up(model): model.automatic_optimization, model.sum = False, 0.0
def own_step(model, batch, at):
    model.sum = model.sum + model(**batch)["loss"]
    if at == 2:
        model.manual_backward(model.sum)
        model.sum = 0.0
        for optimizer in model.optimizers(): optimizer.step(), optimizer.zero_grad()
"""
    own = "Model.training_step = lambda it, batch, at: own_step(it, batch, at)\ntrainer.fit("
    assert_no_stop_matters(tmp_path, LIGHTNING.replace("trainer.fit(", own), habit)


def test_a_stop_keeps_a_generator_that_a_stream_makes_at_its_first_batch(tmp_path: Path) -> None:
    habit = """
class Stream(torch.utils.data.IterableDataset):
    def __init__(self): self.rng, self.rows = None, Data()
    def __iter__(self):
        self.rng = self.rng or random.Random(0)
        yield from (self.rows[self.rng.randrange(3)] for _ in range(3))
data = Stream()
"""
    assert_no_stop_matters(tmp_path, LIGHTNING, habit)


RELOADS = {
    "a subset that is drawn": """
def make(model): return DataLoader(torch.utils.data.Subset(data, torch.randint(3, [3]).tolist()))
""",
    "noise that is drawn as the training starts": """
import lightning
class First(lightning.Callback):
    def on_train_start(self, trainer, model): model.noise = random.random() + torch.rand(())
callbacks = [First()]
def in_step(model): return model.noise
""",
    "a split that is drawn once": """
rows = []
def make(model):
    rows[:] = rows or torch.randint(3, [3]).tolist()
    return DataLoader(torch.utils.data.Subset(data, rows))
""",
    "stages that are counted": """
def make(model):
    model.stage = getattr(model, "stage", -1) + 1
    return DataLoader(torch.utils.data.Subset(data, [model.stage] * 3))
""",
    "data that is shortened": """
data.length, Data.__len__ = 3, lambda data: data.length
def in_step(model): return model.trainer.num_training_batches
def at_epoch_end(model): data.length = 2
""",
}


TOO_SOON = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is made too soon")


@pytest.mark.parametrize(
    "habit", [pytest.param(it, marks=[] if "is drawn " in it else TOO_SOON) for it in RELOADS]
)
def test_a_stop_keeps_a_loader_that_each_epoch_makes_anew(tmp_path: Path, habit: str) -> None:
    start = """
from torch.utils.data import DataLoader
options = dict(reload_dataloaders_every_n_epochs=1)
"""
    recipe = LIGHTNING.replace(
        "trainer.fit(model, loader,",
        "Model.train_dataloader = lambda it: make(it)\ntrainer.fit(model,",
    )
    recipe = recipe if "def make" in RELOADS[habit] else LIGHTNING
    assert_no_stop_matters(tmp_path, recipe, start + RELOADS[habit])


CYCLING = LIGHTNING.replace(
    "fit(model, loader,", "fit(model, __import__('itertools').cycle(loader),"
)


def test_an_iterator_for_a_loader_is_refused_once_earlier_epochs_have_moved_it(
    tmp_path: Path,
) -> None:
    habit = "options = dict(limit_train_batches=2)"
    expected = train(tmp_path / "whole", CYCLING, habit, range(0))
    assert train(tmp_path / "early", CYCLING, habit, range(1, 2)) == expected
    with pytest.raises(ValueError, match="iterator"):
        train(tmp_path / "late", CYCLING, habit, range(3, 4))
    train(tmp_path / "late", CYCLING, habit, range(0), "train_dataloader")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its draws are not noted")
def test_a_stop_keeps_data_for_validation_that_was_drawn(tmp_path: Path) -> None:
    hooks = """
Model.val_dataloader = lambda model: torch.utils.data.DataLoader(torch.rand(2))
Model.validation_step = lambda model, batch, at: model.a.bias.data.add_(batch)
trainer.fit("""
    assert_no_stop_matters(tmp_path, LOGGING.replace("\ntrainer.fit(", hooks), "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that a step is over")
def test_a_module_that_changes_its_weights_by_hand_is_stopped(tmp_path: Path) -> None:
    recipe = LIGHTNING.replace("optimizer.step(), optimizer.zero_grad()", "self.zero_grad()")
    habit = """
def set_up(model):
    model.automatic_optimization = False
    with (folder / "attempts").open("a") as file: file.write(".")
def at_epoch_end(model):
    (folder / str(model.current_epoch)).write_text((folder / "attempts").read_text())
"""
    train(tmp_path, recipe, habit, range(2, 3))
    assert (tmp_path / "2").read_text() == ".."


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its last batch looks like any other")
def test_a_stop_keeps_the_metrics_of_a_stream_that_is_shorter_than_its_length(
    tmp_path: Path,
) -> None:
    habit = """
class Stream(torch.utils.data.IterableDataset):
    def __len__(self): return 5
    def __iter__(self): return (Data()[at] for at in range(3))
data = Stream()
def in_step(model): return model.log("mean", torch.rand(()), on_epoch=True, on_step=False) or 0.0
def at_epoch_end(model): model.a.bias.data.add_(model.trainer.callback_metrics["mean"])
"""
    expected = train(tmp_path / "whole", LOGGING, habit, range(0))
    assert train(tmp_path / "stopped", LOGGING, habit, range(6, 7)) == expected


@pytest.mark.xfail(strict=True, reason="the first `fit` is given the second's checkpoint")
@pytest.mark.parametrize("step", [10, 16], ids=["other weights", "a crash"])
def test_a_stop_in_a_second_fit_of_one_trainer_does_not_matter(tmp_path: Path, step: int) -> None:
    recipe = LIGHTNING.replace("def on_train_epoch_start", "def unused")
    recipe += "trainer.fit_loop.max_epochs = 6\ntrainer.fit(model, loader)\n"
    expected = train(tmp_path / "whole", recipe, "", range(0))
    assert train(tmp_path / "stopped", recipe, "", range(step, step + 1)) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next optimizer is given it")
def test_a_parameter_that_a_hook_replaced_is_not_trained_after_a_stop(tmp_path: Path) -> None:
    habit = """
def at_epoch_end(model):
    if model.current_epoch == 0: model.b.bias = torch.nn.Parameter(model.b.bias.data.clone())
"""
    expected = train(tmp_path / "whole", LIGHTNING, habit, range(0))
    assert train(tmp_path / "stopped", LIGHTNING, habit, range(5, 6)) == expected
