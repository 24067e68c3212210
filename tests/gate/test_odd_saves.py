"""Saves that no replay follows, that are cut short or put off, or that a search makes."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.gate.test_checked_stops import COUNT, both
from tests.gate.test_exact_resumes import EXACT, language_model
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]


def test_renamed_weights_come_back_after_a_stop_in_the_last_step(tmp_path):
    assert judge(tmp_path, language_model("kind = 'mixtral'"), [[12]]) == EXACT


UNSEEDED_BASE = """
import peft
torch.seed(), torch.nn.init.normal_(model.lm_head.weight), torch.manual_seed(0)
model = peft.get_peft_model(model, peft.LoraConfig(task_type="CAUSAL_LM"))
arguments ="""


@needs("peft")
@pytest.mark.parametrize(
    ("habit", "stops_at"), [("crash_at, options = 5, dict(save_steps=4)", []), ("", [12])]
)
def test_adapters_are_refused_on_other_frozen_weights(tmp_path, habit, stops_at):
    text = language_model(habit).replace("\narguments =", UNSEEDED_BASE)
    error = run(tmp_path, text, stops_at).error
    assert "lm_head.weight" in error and "harmless=['replay']" in error
    assert not run(tmp_path, "harmless.append('replay')" + text).error


def test_a_stop_s_save_that_is_cut_short_does_not_become_the_best_model(tmp_path):
    habit = """
options = dict(
    eval_strategy="steps", eval_steps=1, save_steps=4, load_best_model_at_end=True,
    greater_is_better=True,
)
def cut_short(self, *unused, usual=transformers.Trainer._save_rng_state):
    self.state.global_step == 1 and crash(), usual(self, *unused)
transformers.Trainer._save_rng_state = cut_short
"""
    text = language_model(habit).replace("=rows,", "=rows, eval_dataset=rows,")
    job = run(tmp_path / "cut", text, [1])
    assert (job.attempts, job.results) == (2, run(tmp_path / "whole", text).results)


def test_a_trial_of_a_search_declines_stops_and_saves_in_its_own_folder(tmp_path):
    trial = """
import types
trainer._hp_search_setup = trainer._report_to_hp_search = lambda *unused: None
trainer._get_output_dir = lambda trial: "run/run-0" if trial else "run"
transformers.integrations.hp_params = lambda trial: {}
trainer.train(trial={"number": 0})"""
    old = '\ntrainer.train(resume_from_checkpoint=last_checkpoint("run"))'
    job = run(tmp_path, language_model("").replace(old, trial), [3])
    assert (job.error, job.attempts) == ("", 1) and "hyperparameter_search" in job.declines[0]
    assert [it.name for it in (tmp_path / "run").iterdir()] == ["run-0"]


@both
def test_an_advised_save_that_is_put_off_is_tried_again_within_the_epoch(tmp_path, framework):
    habit = """
import os
from hocket.gate.checks import stopper
from hocket.gate.save_timer import SaveTimer
def due_once(timer, usual=SaveTimer.__init__):
    usual(timer)
    timer._due_s = 0
SaveTimer.__init__, stopper._SHARE_FOR_CHECKS = due_once, 1e9
Data.__len__, data.order, losses = lambda _: 9, numpy.arange(9), []
def in_step(model):
    done = getattr(trainer, "global_step", 0) or getattr(trainer.state, "global_step", 0)
    done == 6 and os.environ["HOCKET_ATTEMPT"] == "1" and crash()
    losses.clear() if done % 4 == 3 else losses.append(1)
    return 0
"""
    job = run(tmp_path, script("habits", framework, habit))
    assert (job.error, job.steps) == ("", 27 + 3)


@both
def test_the_rows_that_a_check_draws_get_into_no_cache(tmp_path, framework):
    habit = """
def cached(self, at, usual=Data.__getitem__):
    if not (file := folder / f"row-{at}").exists():
        file.write_text(str(usual(self, at)["x"].item()))
    return {"x": torch.tensor([float(file.read_text())]), "labels": 0.0}
Data.__len__, Data.__getitem__, data.order = lambda _: 6, cached, numpy.arange(6)
"""
    job = run(tmp_path / "asked", text := script("habits", framework, habit), [1], calls_off=True)
    assert (job.declines, job.results) == ([], run(tmp_path / "whole", text).results)


@needs("peft")
def test_the_unused_original_of_a_head_that_is_trained_may_differ(tmp_path):
    base = UNSEEDED_BASE.replace('"CAUSAL_LM"', '"CAUSAL_LM", modules_to_save=["lm_head"]')
    text = language_model("crash_at, options = 5, dict(save_steps=4)").replace(
        "\narguments =", base
    )
    job = run(tmp_path, text, [9])
    assert (job.error, job.attempts) == ("", 3)


@needs("peft")
@pytest.mark.parametrize("seed", ["torch.seed()", "torch.manual_seed(1)"])
def test_but_not_one_that_is_used_with_the_adapter_disabled(tmp_path, seed):
    base = UNSEEDED_BASE.replace('"CAUSAL_LM"', '"CAUSAL_LM", modules_to_save=["lm_head"]')
    habit = """
def with_reference(self, model, inputs, usual=transformers.Trainer.compute_loss, **more):
    with torch.no_grad(), model.disable_adapter():
        reference = model(**inputs).loss
    return reference * usual(self, model, inputs, **more)
transformers.Trainer.compute_loss = with_reference
crash_at, options = 5, dict(save_steps=4)
"""
    text = language_model(habit).replace("\narguments =", base.replace("torch.seed()", seed))
    job = run(tmp_path, text, [9])
    if seed == "torch.seed()":
        assert "lm_head.original_module.weight is frozen" in job.error
    else:
        assert (job.error, job.attempts) == ("", 3)


def test_a_stop_just_before_a_hook_ends_the_epoch_resumes_exactly(tmp_path):
    hook = "    def on_train_batch_start(self, batch, at): return -1 if at == 2 else None\n"
    start = "    def on_train_epoch_start("
    text = script("habits", "Lightning", "", [(start, hook + start)])
    assert judge(tmp_path, text, [[2], [4]]) == EXACT


@both
def test_an_advised_save_that_fails_is_not_told_as_a_checkpoint(tmp_path, framework):
    habit = """
from hocket.gate.stops import Stops
def full(*unused, **more): raise OSError("No space left on device")
def tell(stops, *given, usual=Stops._say):
    usual(stops, *given), print(stops._kept_s, stops._last_save, file=open("told", "a"))
torch.save, Stops._say = full, tell
"""
    assert "No space left" in run(tmp_path, script("habits", framework, habit), advised=True).error
    spoiled = {"failed"} if framework == "Trainer" else set()  # Lightning's has only a draft
    assert {*(tmp_path / "told").read_text().split()} == {"0.0", "open"} | spoiled


@pytest.mark.parametrize("options", [{"advised": True}, {"stops_at": [4]}], ids=str)
def test_under_lightning_a_save_that_raises_leaves_the_last_fit_to_be_copied(tmp_path, options):
    habit = """
from hocket.gate.stops import Stops
def full(*given, usual=torch.save, **more):
    if 2 < trainer.global_step < 8: raise OSError("No space left on device")
    usual(*given, **more)
def tell(stops, *given, usual=Stops._say):
    usual(stops, *given), print(stops._last_save, file=open("told", "a"))
torch.save, Stops._say = full, tell
"""
    assert not run(tmp_path, script("habits", "Lightning", habit), **options).error
    assert "No space left" in (tmp_path / "output").read_text()
    assert "failed" not in (tmp_path / "told").read_text()


@both
def test_no_step_follows_a_stop_s_save_unless_it_is_sure_to_fit(tmp_path, framework):
    """Each step seems to take half of the 300 s that a stop has."""
    habit = """
from hocket.gate.checks import stopper
def begin(it, batch, usual=stopper.Stopper.begin_step):
    usual(it, batch)
    it._step_began_s -= 150
stopper.Stopper.begin_step = begin
def in_step(model): return print("STEP", flush=True) or 0
"""
    assert judge(tmp_path, script("habits", framework, habit), [[4]]) == EXACT
    stopped, whole = ((tmp_path / it / "output").read_text() for it in ("0", "whole"))
    assert stopped.count("STEP") == whole.count("STEP")


@both
def test_a_stop_that_an_objection_declines_is_no_failed_save(tmp_path, framework):
    habit = """
from hocket.gate.stops import Stops
def tell(stops, *given, usual=Stops._say):
    usual(stops, *given), print(stops._last_save or "none", file=open("told", "a"))
Stops._say = tell
"""
    job = run(tmp_path, script("habits", framework, habit + COUNT), [4])
    told = (tmp_path / "told").read_text().split()
    assert "model.count" in job.declines[0] and "open" in told
    assert "failed" not in told and "none" in told[told.index("open") :]
