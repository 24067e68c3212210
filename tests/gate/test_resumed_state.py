"""What loading, files and the Trainer's own saves could lose or repeat in a resumed attempt."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

LOADING = {
    "a counter": "def augment(data):\n data.own += 1\n return data.own",
    "a generator": "data.own = random.Random(0)\ndef augment(data): return data.own.random()",
    "a stream's order": """
class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        for row in self.own.sample(range(99), 3):
            yield {"x": torch.tensor([row]).float(), "labels": 0.0}
data = Stream()
data.own = random.Random(0)
""",
    "what a worker copies": """
workers = 1
def augment(data): return data.own
def in_step(model):
    data.own += 1
    return 0
""",
}


@pytest.mark.parametrize("habit", LOADING)
def test_the_batches_that_lightning_drops_leave_what_is_kept_alone(tmp_path, habit):
    habit = "data.own = 0\nkeep.append('train_dataset.own')\n" + LOADING[habit]
    assert judge(tmp_path, script("habits", "Lightning", habit), [[3, 4, 5]]) == ("exact", "")


EMPTIED = {
    "opened before training": """
file = open("scratch", "w")
def in_step(model): return 0 * file.write(".")
""",
    "removed": """
(folder / "scratch").unlink(missing_ok=True)
def at_epoch_end(model): open("scratch", "a").write(".")
""",
}


@pytest.mark.parametrize("habit", EMPTIED)
def test_a_file_that_each_attempt_begins_anew_is_not_read_back(tmp_path, habit):
    habit = EMPTIED[habit] + "def after(model): return open('scratch').read()"
    assert "harmless=['scratch']" in run(tmp_path, script("habits", "Lightning", habit), [4]).error


SOUND = {
    "a file for each epoch": """
def at_epoch_start(model): (folder / "scratch").unlink(missing_ok=True)
def in_step(model): return 0 * open("scratch", "a").write(".")
def at_epoch_end(model): model.a.bias.data += len(open("scratch").read())
""",
    "a write that fails": """
def in_step(model):
    try: open("x" * 300, "w")
    except OSError: return 0
""",
}


@pytest.mark.parametrize("habit", SOUND)
def test_watching_files_fails_no_sound_job(tmp_path, habit):
    assert judge(tmp_path, script("habits", "Trainer", SOUND[habit]), [[3]]) == ("exact", "")


def test_a_conjugate_buffer_is_saved(tmp_path):
    habit = "def set_up(model): model.register_buffer('turns', torch.tensor([1j]).conj())"
    assert judge(tmp_path, script("habits", "Lightning", habit), [[4]]) == ("exact", "")


# Each has 3 steps in an epoch, and crashes at the first epoch's end that follows its first save.
CRASH = """
class Crash(T.TrainerCallback):
    def on_epoch_end(self, args, state, *unused, **more):
        state.global_step >= args.save_steps and os.environ["HOCKET_ATTEMPT"] == "1" and crash()
    def on_evaluate(self, args, state, control, **more):
        control.should_training_stop |= ends_early
callbacks, ends_early = [Crash()], False
"""
SAVES = {
    "an evaluation": "options['save_steps'] = 3",
    "the last evaluation": "options['save_steps'] = 12",
    "an evaluation that ends training": "options['save_steps'], ends_early = 3, True",
    "a hook of the save": """
options["save_steps"], saves = 4, []
class Notes(T.TrainerCallback):
    def on_save(self, args, state, *unused, **more): saves.append(state.global_step)
callbacks.append(Notes()), keep.append("saves")
def after(): return saves
""",
}


@pytest.mark.parametrize(("habit", "ranks"), [*((it, 1) for it in SAVES), ("an evaluation", 2)])
def test_a_crash_skips_nothing_that_follows_the_trainer_s_own_save(tmp_path, habit, ranks):
    text = script("everyday", "Trainer", CRASH + SAVES[habit])
    job, whole = (run(tmp_path / str(it), text, ranks=ranks, crashes=it) for it in (True, False))
    assert (job.error, job.attempts, job.results) == ("", 2, whole.results)


@pytest.mark.parametrize("cuts", [[1], [2, 4]])
def test_a_crash_after_a_save_repeats_no_part_of_an_epoch_that_was_cut_short(tmp_path, cuts):
    habit = f"""
import os, transformers
class Cut(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **more):
        control.should_epoch_stop = state.global_step in {cuts}
        state.global_step == 5 and os.environ["HOCKET_ATTEMPT"] == "1" and crash()
callbacks, options = [Cut()], dict(save_steps=4)
def at_epoch_start(model): model.a.bias.data += torch.rand(1)
at_epoch_end = at_epoch_start
"""
    text = script("habits", "Trainer", habit)
    job, whole = (run(tmp_path / str(it), text, crashes=it) for it in (True, False))
    assert (job.error, job.attempts, job.results) == ("", 2, whole.results)


def test_a_hidden_variable_is_not_lost_by_a_step_that_prints_the_time(tmp_path):
    habit = """
import csv, time
csv.field_size_limit(1)
def in_step(model): return print(time.time()) or csv.field_size_limit(csv.field_size_limit() + 1)
"""
    assert judge(tmp_path, script("habits", "Lightning", habit), [[4]])[0] != "wrong"


@pytest.mark.parametrize(("step", "ranks"), [(4, 1), (3, 1), (12, 1), (4, 2)])
def test_a_crash_in_a_hook_of_the_save_does_not_skip_it(tmp_path, step, ranks):
    habit = CRASH.replace("on_epoch_end", "on_save") + SAVES["a hook of the save"]
    text = script("everyday", "Trainer", f"{habit}options['save_steps'] = {step}")
    job, whole = (run(tmp_path / str(it), text, ranks=ranks, crashes=it) for it in (True, False))
    assert (job.error, job.attempts, job.results) == ("", 2, whole.results)


def test_a_crash_between_the_ranks_notes_of_that_hook_runs_it_on_all_or_none(tmp_path):
    habit = """
import time
options["save_steps"], saves = 4, []
class Notes(T.TrainerCallback):
    def on_save(self, args, state, *unused, **more):
        torch.distributed.all_reduce(total := torch.tensor([state.global_step]))
        saves.append(total.item())
def save(what, *given, usual=torch.save, **more):
    if saves and os.environ["HOCKET_ATTEMPT"] == os.environ["RANK"] == "1":
        time.sleep(1), crash()
    usual(what, *given, **more)
torch.save = save
callbacks.append(Notes()), keep.append("saves")
def after(): return saves
"""
    text = script("everyday", "Trainer", habit)
    job, whole = (run(tmp_path / str(it), text, ranks=2, crashes=it) for it in (True, False))
    assert (job.error, job.attempts, job.results) == ("", 2, whole.results)
