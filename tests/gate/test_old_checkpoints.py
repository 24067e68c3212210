"""A job that an earlier release stopped goes on, with the same script, to that release's result.

release_0_2/ has what that release's callbacks wrote for HABIT after step 5, and for some habits
in scripts/, with the result that they gave with no stop. Never make it anew with later code.
release_0_3/ has the same for COUNT, with the recorded step. release_0_4/ has scripts of two ranks
whose hooks save each rank's own state, with what that release wrote after step 4.
"""

import json
import re
import shutil
from ast import literal_eval
from pathlib import Path

import pytest

from tests.gate.attempts import run
from tests.gate.corpus import read, script
from tests.gate.test_checked_stops import COUNT
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

HABIT = """
class Meter:
    total = 0.0
def set_up(model): model.history, model.draws = [], numpy.random.default_rng(0)
def at_epoch_start(model):
    model.meter = Meter()
    model.a.weight.data *= 0.9
    data.transforms[0].strength *= 2
def in_step(model):
    global count
    count += 1
    model.meter.total += model.draws.random()
    return count + model.meter.total + sum(model.history)
def at_epoch_end(model):
    SETTINGS["scale"] /= 2
    model.history.append(model.meter.total)
def after(model): return model.history
"""
PLAIN = HABIT.replace("model.meter = Meter()", "model.meter.total = 0.0")
PLAIN = PLAIN.replace(
    "model.history, model.draws =", "model.meter, model.history, model.draws = Meter(),"
)


def ends_with(job, result):
    """Processors round differently, by 1e-7 at most here. The rest of a result is not PyTorch's."""
    weights, rest = literal_eval(result)
    return [*map(literal_eval, job.results)] == [(pytest.approx(weights, rel=0, abs=1e-6), rest)]


@pytest.mark.parametrize("framework", ["Lightning", "Trainer"])
@pytest.mark.parametrize("name", ["objects", "plain"])
def test_it_resumes_exactly_and_can_be_stopped_again(tmp_path, framework, name):
    shutil.unpack_archive(Path(__file__).parent / f"release_0_2/{framework}-{name}.zip", tmp_path)
    job = run(tmp_path, script("habits", framework, PLAIN if name == "plain" else HABIT), [1, 2])
    assert (job.error, job.steps) == ("", 4)
    assert ends_with(job, (tmp_path / "result").read_text())
    if name == "plain":
        assert (job.declines, job.attempts) == ([], 3)


def resume(folder, archive, case, stops_at=(), more=""):
    shutil.unpack_archive(Path(__file__).parent / f"release_0_2/{archive}.zip", folder)
    framework, habits = archive.partition("-")[0], read("habits")
    text = script("habits", framework, **(habits["Both"] | habits[framework])[case])
    return run(folder, more + text, stops_at), (folder / "result").read_text()


@pytest.mark.parametrize(
    ("archive", "case", "stops_at"),
    [
        ("Lightning-second-training", "a second training, after a changed number", []),
        ("Lightning-second-training", "a second training, after a changed number", [1]),
        ("Lightning-stages", "stages that are counted", []),
        ("Lightning-count", "a count that begins at 2**50", []),
    ],
)
def test_draws_loaders_and_counts_go_on_as_under_that_release(tmp_path, archive, case, stops_at):
    job, result = resume(tmp_path, archive, case, stops_at)
    assert (job.error, job.attempts) == ("", 1 + len(stops_at))
    assert ends_with(job, result)


def test_a_generator_that_it_seeded_for_each_batch_is_refused_by_name(tmp_path):
    given = tmp_path, "Trainer-own-generators", "own generators"
    assert "harmless=['train_dataset.rng" in resume(*given)[0].error
    assert not resume(*given, more="harmless.append('train_dataset.rng')\n")[0].error


def test_state_that_it_never_noticed_is_not_silently_lost(tmp_path):
    error = resume(tmp_path, "Lightning-queue", "a queue")[0].error
    assert "cannot be resumed exactly" in error and ".seen.queue" in error
    assert not resume(tmp_path, "Lightning-queue", "a queue", more="harmless.append('seen')\n")[
        0
    ].error


@pytest.mark.parametrize("framework", ["Lightning", "Trainer"])
def test_one_of_release_0_3_resumes_exactly_and_can_be_stopped_again(tmp_path, framework):
    shutil.unpack_archive(Path(__file__).parent / f"release_0_3/{framework}.zip", tmp_path)
    job = run(tmp_path, script("habits", framework, COUNT + "keep.append('model.count')"), [2])
    assert (job.error, job.declines, job.attempts, job.steps) == ("", [], 2, 4)
    assert ends_with(job, (tmp_path / "result").read_text())


@pytest.mark.parametrize(
    "archive", sorted((Path(__file__).parent / "release_0_4").iterdir()), ids=lambda it: it.stem
)
def test_one_of_release_0_4_gives_each_rank_its_own_and_can_be_stopped_again(tmp_path, archive):
    shutil.unpack_archive(archive, tmp_path)
    job = run(tmp_path, (tmp_path / "train.py").read_text(), [1], ranks=2)
    assert (job.error, job.declines, job.attempts) == ("", [], 2)
    for results in zip(job.results, json.loads((tmp_path / "results").read_text()), strict=True):
        (weights, rest), (right, right_rest) = (re.split("], ", it, maxsplit=1) for it in results)
        assert rest == right_rest
        assert literal_eval(f"{weights}])") == pytest.approx(literal_eval(f"{right}])"), abs=1e-6)
