"""An attempt that follows a finished training, or one that was killed as it finished."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import read, script
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

KILLED = """
def at_end(model):
    if not (folder / "killed").exists():
        (folder / "killed").touch(), crash()
    model.a.weight.data.lerp_(getattr(model, "initial", model.b.weight.data), 0.5)
"""
BEFORE_A_KILL = {
    "model.meter": "def at_epoch_start(model): model.meter = Noise()",
    "model.initial": """
import lightning
class First(lightning.Callback):
    def on_train_start(self, trainer, model): model.initial = model.a.weight.detach().clone()
callbacks = [First()]
""",
}


def fit(habit, *edits):
    return script("habits", "Lightning", habit, edits)


@pytest.mark.parametrize(
    "habit",
    [
        KILLED + "def set_up(model): model.a = torch.nn.LazyLinear(1)",
        *(f"{KILLED}{it}\nkeep.append({name!r})" for name, it in BEFORE_A_KILL.items()),
        *(
            case["code"] + "keep.append('count')"
            for name, case in read("habits")["Lightning"].items()
            if name.startswith("a crash in the last hook")
        ),
    ],
    ids=range(6),
)
def test_a_kill_in_the_last_hook_loses_no_training(tmp_path, habit):
    assert judge(tmp_path, fit(habit), [[]]) == ("exact", "")
    again, whole = run(tmp_path / "0", fit(habit)), run(tmp_path / "whole", fit(habit))
    assert (again.steps, again.error, again.results) == (0, "", whole.results)


@pytest.mark.parametrize("name", BEFORE_A_KILL)
def test_nor_is_any_lost_if_that_hook_may_need_what_was_not_saved(tmp_path, name):
    habit = KILLED + BEFORE_A_KILL[name]
    assert judge(tmp_path / "own", fit(habit), [[]]) == ("exact", "")
    run(tmp_path, fit(habit), most_attempts=1)
    assert f"harmless=['{name}']" in run(tmp_path, fit(habit), job_id="2").error
    job = run(tmp_path, fit(f"{habit}\nharmless.append({name!r})"))
    assert (job.steps, job.error) == (0, "")


def test_the_trainer_s_last_checkpoint_outlasts_a_better_one(tmp_path):
    case = read("habits")["Trainer"]["a best model and one checkpoint"]
    text = script("habits", "Trainer", case["code"] + "keep.append('count')", case["edits"])
    assert judge(tmp_path, text, [[9]]) == ("exact", "")


@pytest.mark.parametrize(
    ("framework", "more"),
    [
        (
            "Lightning",
            "trainer.fit_loop.max_epochs = 4\ntrainer.fit(model, loader, ckpt_path=path)",
        ),
        ("Trainer", "arguments.num_train_epochs = 4\ntrainer.train(last_checkpoint(folder))"),
    ],
)
def test_a_finished_training_can_be_given_more_epochs(tmp_path, framework, more):
    habit = """
seen = []
def at_epoch_end(model): model.unsaved, model.rate = object(), 1
def in_step(model): return seen.append(getattr(model, 'rate', 0)) or 0.0
def after(model): return seen[-1]
"""
    job = run(tmp_path, script("habits", framework, habit, after=f"model.rate = 2\n{more}\n"))
    assert job.steps == 12 and job.results[0].endswith(", 2)")


STOPS_EARLY = "\ndef at_epoch_end(model): model.trainer.should_stop = True"


@pytest.mark.parametrize(("epochs", "steps"), [(3, 0), (4, 9)])
def test_one_that_stopped_early_goes_on_only_if_it_is_given_more(tmp_path, epochs, steps):
    assert run(tmp_path, fit(STOPS_EARLY)).steps == 3
    job = run(tmp_path, fit("", ("max_epochs=3", f"max_epochs={epochs}")))
    assert (job.steps, job.error) == (steps, "")


@pytest.mark.parametrize(("used_s", "goes_on"), [(5, True), (0, False)])
def test_more_time_counts_only_if_the_time_had_run_out(tmp_path, used_s, goes_on):
    for most_s in 15, 99:
        habit = f"""
from lightning.pytorch.callbacks import Timer
class Late(Timer):
    def time_elapsed(self, stage="train"): return {used_s} * trainer.global_step
callbacks = [Late(dict(seconds={most_s}))]
"""
        job = run(tmp_path, fit(habit + STOPS_EARLY, ("barebones=True", "logger=False")))
    assert (job.steps > 0, job.error) == (goes_on, "")


def test_a_limit_that_a_hook_sets_is_not_taken_for_more(tmp_path):
    habit = """
import lightning
class Limits(lightning.Callback):
    def on_fit_start(self, trainer, model): trainer.fit_loop.epoch_loop.max_steps = 8
callbacks = [Limits()]
"""
    jobs = [run(tmp_path, fit(habit + STOPS_EARLY)) for _ in range(2)]
    assert [(job.steps, job.error) for job in jobs] == [(3, ""), (0, "")]
