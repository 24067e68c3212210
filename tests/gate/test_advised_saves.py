"""Saves on Hocket's advice, by the library and by both callbacks."""

import gc

import pytest

from hocket.gate import save_timer
from hocket.gate.save_timer import SaveTimer
from hocket.gate.stops import Stops
from tests.gate.attempts import run
from tests.gate.corpus import script
from tests.gate.fake_shim import FakeShim
from tests.gate.test_checked_stops import COUNT, FULL_DISK
from tests.installed import needs

frameworks = needs("lightning", "transformers")
both = pytest.mark.parametrize("framework", ["Lightning", "Trainer"])


class Clock:
    now_s = 0.0


@pytest.fixture
def clock(monkeypatch):
    gc.collect()  # an earlier test's data loader would wait for ever on a clock that stands still
    monkeypatch.setattr(save_timer.time, "monotonic", lambda: clock.now_s)
    monkeypatch.setenv("HOCKET_SAVE_EVERY_S", "400")
    monkeypatch.setenv("HOCKET_FAULT_EVERY_S", "8000")
    clock = Clock()
    with FakeShim() as clock.shim:
        monkeypatch.setenv("HOCKET_STOPS", clock.shim.path)
        yield clock


def saves_at(clock, stall_s, steps):
    stops, began_s = Stops(), []

    def save():
        began_s.append(clock.now_s)
        assert clock.shim.said[0]["saving"]
        clock.now_s += stall_s

    for _ in range(steps):
        clock.now_s += 1
        stops.save_if_asked(save)
    said = clock.shim.said[0]
    assert (said["saving"], said["stall_s"]) == (False, stall_s * bool(began_s))
    return began_s


@pytest.mark.parametrize(("stall_s", "every_s"), [(90, 1200), (2.5, 200), (0.125, 60)])
def test_the_first_save_corrects_the_advice(clock, stall_s, every_s):
    found = saves_at(clock, stall_s, 400 + 2 * every_s)
    assert found == [400 + n * (stall_s + every_s) for n in range(3)]


@pytest.mark.parametrize(("chosen", "found"), [("100", [100, 290]), ("0", [])])
def test_the_user_s_own_interval_stays(clock, monkeypatch, chosen, found):
    monkeypatch.setenv("HOCKET_SAVE_EVERY_S", chosen)
    monkeypatch.delenv("HOCKET_FAULT_EVERY_S")
    assert saves_at(clock, 90, 250) == found


def test_a_script_that_saves_often_enough_by_itself_saves_no_more(clock):
    stops, saves = Stops(), []
    for _ in range(5):
        clock.now_s += 300
        stops.save_if_asked(lambda: saves.append(clock.now_s))
        stops.note_saved()
    assert saves == []


@pytest.mark.parametrize("text", ["10m", "-1", "nan"])
def test_a_bad_interval_is_refused(monkeypatch, text):
    monkeypatch.setenv("HOCKET_SAVE_EVERY_S", text)
    with pytest.raises(ValueError, match="HOCKET_SAVE_EVERY_S must be a number of seconds"):
        SaveTimer()


@frameworks
@pytest.mark.slow
@both
def test_a_crash_loses_one_step_and_changes_no_result(tmp_path, framework):
    text = script("everyday", framework)
    whole = run(tmp_path / "whole", text, ranks=2)
    job = run(tmp_path / "advised", text, [3, 8], ranks=2, advised=True)
    assert (job.error, job.attempts, job.steps) == ("", 3, whole.steps + 2)
    assert job.results == whole.results


@frameworks
@pytest.mark.slow
@both
def test_what_could_not_be_resumed_is_not_saved(tmp_path, framework):
    text = script("habits", framework, COUNT)
    job = run(tmp_path / "advised", text, [5], advised=True)
    assert (job.error, job.steps, job.results) == ("", 14, run(tmp_path / "whole", text).results)
    assert "advised save is put off: model.count" in (tmp_path / "advised/output").read_text()


@frameworks
@pytest.mark.slow
@both
def test_a_save_that_fails_on_one_rank_harms_nothing(tmp_path, framework):
    text = script("everyday", framework, FULL_DISK)
    job = run(tmp_path / "advised", text, [5], ranks=2, advised=True)
    whole = run(tmp_path / "whole", text, ranks=2, crashes=False)
    assert (tmp_path / "advised/was full").exists()
    assert (job.error, job.results) == ("", whole.results)


@frameworks
@pytest.mark.slow
@pytest.mark.parametrize(("limit", "steps"), [(3, [4, 8, 9]), (None, [4, 8, 9]), (1, [9])])
def test_the_trainer_keeps_the_checkpoints_that_it_would_have_kept(tmp_path, limit, steps):
    text = script("habits", "Trainer", f"options = dict(save_steps=4, save_total_limit={limit})")
    assert not run(tmp_path, text, [3, 8], advised=True).error
    found = {each.name for each in tmp_path.glob("*checkpoint-*")}
    assert found == {f"checkpoint-{step}" for step in steps}


def with_callback(hook):
    return f"""
import transformers
class Own(transformers.TrainerCallback):
    {hook}
callbacks.append(Own())
"""


@frameworks
@pytest.mark.slow
def test_a_folder_that_the_script_has_named_like_a_checkpoint_is_left_alone(tmp_path):
    hook = """def on_epoch_end(self, args, state, control, **more):
        (own := folder / f"checkpoint-{state.global_step}").mkdir(exist_ok=True)
        (own / "adapter").touch()"""
    text = script("habits", "Trainer", with_callback(hook))
    assert not run(tmp_path, text, advised=True).error
    assert len(list(tmp_path.glob("checkpoint-*/adapter"))) == 3


@frameworks
@pytest.mark.slow
def test_a_full_disk_leaves_no_rank_at_the_barrier_for_the_best_model(tmp_path):
    hook = """def on_step_end(self, args, state, control, **more):
        state.best_global_step = 1 if state.global_step > 1 else None"""
    full = """
def save_model(self, *given, usual=transformers.Trainer.save_model, **more):
    if self.args.should_save and self.state.global_step == 2:
        raise OSError("No space left on device")
    usual(self, *given, **more)
transformers.Trainer.save_model = save_model
options = dict(save_strategy="steps", save_steps=100, ddp_timeout=20)
"""
    text = script("habits", "Trainer", with_callback(hook) + full)
    assert not run(tmp_path, text, ranks=2, advised=True).error
    assert "No space" in (tmp_path / "output").read_text()


@frameworks
@pytest.mark.slow
def test_a_rank_that_dies_as_the_first_ends_its_save_changes_no_result(tmp_path):
    habit = """
import os, time, transformers
def save(self, to, usual=transformers.Trainer._save_optimizer_and_scheduler):
    usual(self, to)
    if os.environ["HOCKET_ATTEMPT"] == os.environ["RANK"] == "1" and self.state.global_step == 4:
        time.sleep(1), crash()  # by when a first rank that did not wait would be done
transformers.Trainer._save_optimizer_and_scheduler = save
"""
    text = script("habits", "Trainer", habit)
    whole = run(tmp_path / "whole", text, ranks=2, crashes=False)
    job = run(tmp_path / "advised", text, ranks=2, advised=True)
    assert (job.error, job.attempts, job.results) == ("", 2, whole.results)


@frameworks
@pytest.mark.slow
def test_a_crash_as_lightning_s_checkpoint_is_replaced_leaves_the_earlier_one(tmp_path):
    habit = """
import os
if (folder / "last").exists():
    os.rename(folder / "last", folder / "last.old")  # as if it were a folder of shards
"""
    job = run(tmp_path, script("habits", "Lightning", habit), [5], advised=True)
    assert (job.error, job.steps) == ("", 10)


@frameworks
@pytest.mark.slow
def test_what_a_hook_of_the_save_counts_does_not_depend_on_the_advice(tmp_path):
    hook = "def on_save(self, args, state, control, **more): saves.append(state.global_step)"
    habit = "saves, options = [], dict(save_steps=4)\nkeep.append('saves')\n"
    text = script(
        "habits", "Trainer", f"{habit}def after(model): return saves{with_callback(hook)}"
    )
    job, whole = run(tmp_path / "advised", text, advised=True), run(tmp_path / "whole", text)
    assert (job.error, job.results) == ("", whole.results)
