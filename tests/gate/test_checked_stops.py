"""What both callbacks do when a stop is forced, called off or fails, and on other hardware."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import read, script
from tests.installed import needs
from tests.known_bugs import known_bug, the_bug

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

both = pytest.mark.parametrize("framework", ["Lightning", "Trainer"])
COUNT = "def in_step(model):\n model.count = getattr(model, 'count', 0) + 1\n return model.count\n"


@both
def test_it_objects_before_any_stop_is_asked(tmp_path, framework):
    job = run(tmp_path, script("habits", framework, COUNT))
    step, objection = job.objections[0]
    assert step == 3 and "model.count" in objection and "`keep`" in objection
    assert objection in (tmp_path / "output").read_text()


@both
def test_a_forced_end_saves_a_checkpoint_that_is_refused_by_name(tmp_path, framework):
    job = run(
        tmp_path, text := script("habits", framework, COUNT), [4], force=True, most_attempts=1
    )
    assert "incomplete: model.count" in job.declines[0]
    assert (
        "harmless=['model.count']" in run(tmp_path, text).error
    )  # of a job that is submitted anew
    job = run(tmp_path, script("habits", framework, COUNT + "harmless.append('model.count')"))
    assert (job.error, job.steps) == ("", 5)


@both
def test_a_forced_end_of_a_sound_run_changes_nothing(tmp_path, framework):
    text = script("habits", framework, COUNT + "keep.append('model.count')")
    assert judge(tmp_path, text, [[3, 5, 9]], force=True) == ("exact", "")


@both
@pytest.mark.parametrize("ranks", [1, 2])
def test_stops_that_are_called_off_change_nothing(tmp_path, framework, ranks):
    text = script("everyday", framework)
    job = run(tmp_path / "asked", text, [2, 6, 12], ranks=ranks, calls_off=True)
    assert (job.error, job.attempts) == ("", 1)
    assert job.results == run(tmp_path / "whole", text, ranks=ranks).results


FULL_DISK = """
def save(*given, usual=torch.save, **more):
    if os.environ["RANK"] == "0" and not more and not (folder / "was full").exists():
        (folder / "was full").touch()
        raise OSError("No space left on device")
    usual(*given, **more)
if os.environ["CRASHES"] == "True": torch.save = save
"""


@both
def test_at_a_forced_end_a_save_that_fails_on_one_rank_is_tried_again(tmp_path, framework):
    text = script("everyday", framework, FULL_DISK)
    assert judge(tmp_path, text, [[2, 5]], ranks=2, force=True) == ("exact", "")


@both
def test_a_save_that_fails_on_one_rank_declines_the_stop(tmp_path, framework):
    verdict, why = judge(tmp_path, script("everyday", framework, FULL_DISK), [[2, 5]], ranks=2)
    assert verdict == "declined" and "No space" in why


# Each attempt stands for other hardware, on which the data and the step are rounded otherwise.
OTHER_HARDWARE = """
import os
torch.set_num_threads(attempt := int(os.environ["HOCKET_ATTEMPT"]))
def augment(data): return 1 + attempt * 2e-3
def in_step(model): return attempt * 0.1
"""
SOUND = {
    "other hardware": OTHER_HARDWARE,
    "data with no seed": "def augment(data): return random.Random().random()",
    "a step with no seed": "def in_step(model): return numpy.random.default_rng().random()",
}


@both
@pytest.mark.parametrize("habit", SOUND)
def test_the_replay_passes_a_sound_job_that_does_not_repeat(tmp_path, framework, habit):
    job = run(tmp_path, script("habits", framework, SOUND[habit]), [4])
    assert (job.error, job.declines, job.attempts, job.steps) == ("", [], 2, 9)


@both
def test_other_data_is_noticed_on_other_hardware(tmp_path, framework):
    habit = OTHER_HARDWARE + "data.order = numpy.roll(data.order, attempt)"
    assert (
        "train_dataset has other rows"
        in run(tmp_path, script("habits", framework, habit), [4]).error
    )


@both
@pytest.mark.parametrize(
    ("habit", "message"),
    [
        ("keep.append('modle.count')", "cannot find ['modle.count']"),
        ("named['keep'] = 'model.count'", "takes lists of names"),
    ],
)
def test_a_wrong_name_is_refused_at_the_start(tmp_path, framework, habit, message):
    job = run(tmp_path, script("habits", framework, habit))
    assert message in job.error and not job.steps


@both
def test_what_is_named_but_cannot_be_saved_declines_the_stop(tmp_path, framework):
    habit = "def set_up(model): model.rest = (at for at in [1])\nkeep.append('model.rest')"
    verdict, why = judge(tmp_path, script("habits", framework, habit), [[2]])
    assert verdict == "declined" and "model.rest of `keep` cannot be saved" in why


@pytest.mark.parametrize(
    ("habit", "name"),
    [
        ("callbacks = [stock.StochasticWeightAveraging(0.1)]", "StochasticWeightAveraging"),
        ("callbacks = [stock.ModelPruning('l1_unstructured')]", "ModelPruning"),
    ],
)
def test_a_callback_that_cannot_resume_declines_the_stop(tmp_path, habit, name):
    text = script("habits", "Lightning", "import lightning.pytorch.callbacks as stock\n" + habit)
    verdict, why = judge(tmp_path, text, [[2]])
    assert verdict == "declined" and name in why


def test_a_step_that_draws_its_own_batches_declines_the_stop(tmp_path):
    own = "dataloader_iter):\n        batch, at, _ = next(dataloader_iter)"
    verdict, why = judge(tmp_path, script("habits", "Lightning", "", [("batch, at):", own)]), [[2]])
    assert verdict == "declined" and "dataloader_iter" in why


@pytest.mark.parametrize("name", ["LearningRateFinder", "BatchSizeFinder"])
def test_a_finder_is_refused_at_the_start(tmp_path, name):
    habit = f"""
from lightning.pytorch.callbacks import {name}
class Idle({name}):
    def setup(self, *unused, **more): pass
    on_fit_start = setup
callbacks = [Idle()]
"""
    assert f"{name}; search first" in run(tmp_path, script("habits", "Lightning", habit)).error


def test_a_stream_that_cannot_be_rewound_loses_no_batch(tmp_path):
    habit = """
class Piped(torch.utils.data.IterableDataset):
    def __iter__(self, rows=iter(range(6))):
        return ({"x": torch.tensor([row]).float(), "labels": 0.0} for row in rows)
data = Piped()
"""
    text = script("habits", "Lightning", habit, [("max_epochs=3", "max_epochs=1")])
    assert run(tmp_path, text, [2]).steps == 6


def test_a_module_that_changes_its_weights_by_hand_is_stopped_at_once(tmp_path):
    case = read("habits")["Lightning"]["weights changed by hand"]
    run(tmp_path, script("habits", "Lightning", **case), [2])
    assert (tmp_path / "0").read_text() == ".."  # the second attempt ended the first epoch


SCRATCH = """
(scratch := folder / "scratch").write_text("")
def in_step(model): return 0 * scratch.write_text(scratch.read_text() + ".")
def after(model): return scratch.read_text()
"""


@both
def test_a_file_that_only_the_end_uses_fails_by_name_if_it_was_emptied(tmp_path, framework):
    verdict, why = judge(
        tmp_path / "emptied", script("habits", framework, SCRATCH), [[4]], force=True
    )
    assert verdict == "fails" and "harmless=['scratch']" in why
    text = script("habits", framework, SCRATCH.replace('write_text("")', "touch()"))
    assert not run(tmp_path / "kept", text, [4], force=True).error


UNNAMED = """
import signal
def count_up():  # in a variable that no reference leads to, and whose setter has no telling name
    signal.alarm(1000 * (count := round(signal.alarm(0) / 1000) + 1))
    return count
"""


@both
def test_a_hidden_variable_that_the_next_step_shows_fails_the_replay(tmp_path, framework):
    habit = UNNAMED + "def in_step(model): return count_up()"
    assert "other results" in run(tmp_path, script("habits", framework, habit), [4]).error


def test_so_does_a_generator_in_native_code(tmp_path):
    habit = "import ctypes\ndef in_step(model): return ctypes.CDLL(None).rand() / 2**31"
    assert "other results" in run(tmp_path, script("habits", "Lightning", habit), [4]).error


SETTINGS = {
    "csv.field_size_limit": """
import csv
def at_epoch_end(model): csv.field_size_limit(csv.field_size_limit() + 1)
def after(model): return csv.field_size_limit()
""",
    "setrecursionlimit": """
from sys import setrecursionlimit
def at_epoch_end(model): setrecursionlimit(5000)
""",
    "enable_math_sdp": "def at_epoch_end(model): torch.backends.cuda.enable_math_sdp(False)",
    "set_flush_denormal": "def at_epoch_end(model): torch.set_flush_denormal(True)",
}


@pytest.mark.parametrize("name", SETTINGS)
def test_a_library_s_setting_that_has_changed_or_cannot_be_read_is_named(tmp_path, name):
    verdict, why = judge(tmp_path, script("habits", "Lightning", SETTINGS[name]), [[4]])
    assert verdict == "declined" and name in why


def test_but_not_one_that_is_as_it_was(tmp_path):
    habit = "def at_epoch_end(model): numpy.seterr(**numpy.seterr(all='ignore'))"
    assert judge(tmp_path, script("habits", "Lightning", habit), [[4]]) == ("exact", "")


def test_nor_one_that_only_a_constructor_sets(tmp_path):
    habit = """
class Helper:
    def __init__(self): torch.set_flush_denormal(False)
helper = Helper()
def at_epoch_end(model): helper
"""
    assert judge(tmp_path, script("habits", "Lightning", habit), [[4]]) == ("exact", "")


def test_a_file_that_the_replayed_step_would_add_to_twice_declines_the_stop(tmp_path):
    text = script("habits", "Lightning", SCRATCH.replace('write_text("")', "touch()"))
    verdict, why = judge(tmp_path, text, [[4]])
    assert verdict == "declined" and "scratch is read and changed" in why


@known_bug("only running to the end shows it")
def test_state_that_no_reference_leads_to_is_not_lost(tmp_path):
    habit = UNNAMED + "at_epoch_end = after = lambda model: count_up()"
    verdict, _ = judge(tmp_path, script("habits", "Lightning", habit), [[4]])
    with the_bug():
        assert verdict != "wrong"


def test_the_replay_passes_a_step_that_asks_a_service(tmp_path):
    habit = """
import os, socket
def in_step(model):
    with socket.create_server(("127.0.0.1", 0)) as service:
        with socket.create_connection(service.getsockname()) as asking, service.accept()[0] as it:
            it.send(os.urandom(4))
            return int.from_bytes(asking.makefile("rb").read(4)) / 1e7
"""
    assert not run(tmp_path, script("habits", "Lightning", habit), [4]).error


def test_the_replay_passes_a_step_that_reads_what_another_program_writes(tmp_path):
    habit = "def in_step(model): return int.from_bytes(open('/dev/urandom', 'rb').read(4)) / 1e7"
    assert not run(tmp_path, script("habits", "Lightning", habit), [4]).error


def test_the_replay_passes_a_step_that_is_said_to_depend_on_the_clock(tmp_path):
    habit = "import time\nharmless.append('clock')\nbegan = (folder / 'train.py').stat().st_mtime\n"
    habit += "def in_step(model): return 1e3 * (time.time() - began)"
    assert not run(tmp_path, script("habits", "Lightning", habit), [4]).error


def test_names_last_where_the_trainer_restores_callbacks(tmp_path):
    habit = COUNT + "keep.append('model.count')\n"
    habit += "options = {'restore_callback_states_from_checkpoint': True}"
    assert judge(tmp_path, script("habits", "Trainer", habit), [[2, 5]]) == ("exact", "")


def test_the_trainer_s_own_checkpoints_have_what_is_kept(tmp_path):
    habit = f"""{COUNT}
import os
keep.append("model.count"), options.update(save_steps=2)
def at_epoch_end(model): model.count == 3 and os.environ["HOCKET_ATTEMPT"] == "1" and crash()
"""
    job = run(tmp_path / "cut", text := script("habits", "Trainer", habit))
    assert (job.steps, job.results) == (10, run(tmp_path / "whole", text, crashes=False).results)


CRASH = """
import os
options.update(save_steps=3)
def in_step(model): return trainer.state.global_step == 4 and os.environ["HOCKET_ATTEMPT"] == "1" and crash()
def at_epoch_end(model): SETTINGS["scale"] /= 2
"""  # noqa: E501


def test_the_trainer_s_own_checkpoint_is_refused_by_name_if_it_lacks_state(tmp_path):
    text = script("habits", "Trainer", CRASH + "options.update(save_steps=4)")
    run(tmp_path, text, most_attempts=1)
    assert "harmless=['__main__.SETTINGS.scale']" in run(tmp_path, text).error
    job, whole = run(tmp_path / "cut", text), run(tmp_path / "whole", text, crashes=False)
    assert (job.error, job.results) == ("", whole.results)  # a later attempt passes over it


@pytest.mark.parametrize("names", ["", "keep += ['SETTINGS']"])
def test_the_trainer_s_own_checkpoint_of_an_epoch_s_last_step_has_its_end(tmp_path, names):
    job = run(tmp_path / "cut", text := script("habits", "Trainer", CRASH + names))
    assert (job.steps, job.results) == (11, run(tmp_path / "whole", text, crashes=False).results)


def test_a_crash_between_the_trainer_s_own_save_and_the_epoch_s_end_loses_no_hook(tmp_path):
    habit = CRASH + "keep += ['SETTINGS']\nin_step, halve = nothing, at_epoch_end\n"
    habit += "def at_epoch_end(model): os.environ['HOCKET_ATTEMPT'] == '1' and crash(), halve(0)"
    job = run(tmp_path / "cut", text := script("habits", "Trainer", habit))
    assert job.results == run(tmp_path / "whole", text, crashes=False).results


@pytest.mark.parametrize(
    ("case", "steps"),
    [("one checkpoint", "9"), ("two checkpoints", "69"), ("all checkpoints", "369")],
)
def test_a_second_save_of_a_step_costs_no_checkpoint_and_no_export(tmp_path, case, steps):
    habit = read("habits")["Trainer"][f"an export, with {case}"]["code"]
    habit += "import os\nos.path.getmtime = lambda path: 0.0"  # so they are ordered by name
    run(tmp_path, script("habits", "Trainer", habit), [3])
    found = sorted(tmp_path.glob("*checkpoint-*"))
    assert [it.name for it in found] == [f"checkpoint-{step}" for step in steps]
    assert all((it / "export/model").exists() for it in found)


ONE_ATTEMPT = "if os.environ['HOCKET_ATTEMPT'] == '2': raise SystemExit\n"


@both
def test_a_checkpoint_of_another_size_is_refused(tmp_path, framework):
    run(tmp_path, script("everyday", framework, ONE_ATTEMPT), [2], ranks=2)
    job = run(tmp_path, script("everyday", framework))
    assert not job.steps and "another number of processes" in job.error
    job = run(tmp_path, script("everyday", framework, "harmless.append('world_size')\n"))
    assert job.steps and not job.error


@both
def test_a_resizable_job_is_refused_before_it_trains(tmp_path, framework):
    job = run(tmp_path, script("everyday", framework, "os.environ['HOCKET_RESIZABLE'] = '1'\n"))
    assert not job.steps and "without --resizable" in job.error
