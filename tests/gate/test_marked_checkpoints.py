"""An attempt that Hocket starts by itself goes on from the last sound checkpoint."""

import pytest

from tests.gate.attempts import run
from tests.gate.corpus import script
from tests.gate.test_checked_stops import COUNT, both
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

LOSES_STATE = """
import os
def in_step(model):
    global count
    count += os.environ["HOCKET_ATTEMPT"] == "2"
    return 0
"""


@both
def test_it_passes_over_a_marked_checkpoint(tmp_path, framework):
    job = run(tmp_path, text := script("habits", framework, LOSES_STATE), [2, 4], force=True)
    assert (job.error, job.attempts) == ("", 3)
    assert job.results == run(tmp_path / "whole", text).results
    assert "hocket: passing over" in (tmp_path / "output").read_text()
    assert job.steps == 4 + 7  # the third attempt began after the second step


@both
def test_with_no_sound_one_it_starts_again_and_keeps_only_one_marked(tmp_path, framework):
    text = script("habits", framework, COUNT + "def after(model): return model.count")
    job = run(tmp_path, text, [2, 7], force=True, most_attempts=2)
    assert (job.error, job.attempts) == ("", 2)
    assert len([*tmp_path.glob("*checkpoint-*"), *tmp_path.glob("*.hocket-marked")]) == 1
    job = run(tmp_path / "on", text, [2], force=True)
    assert (job.error, job.results) == ("", run(tmp_path / "whole", text).results)


@both
def test_one_that_a_person_has_accepted_is_passed_over_no_more(tmp_path, framework):
    run(tmp_path, script("habits", framework, COUNT), [4], force=True, most_attempts=1)
    habit = """
import os
harmless.append("model.count")
def in_step(model): return os.environ["HOCKET_ATTEMPT"] == "1" and crash() or 0
"""
    job = run(tmp_path, script("habits", framework, habit))
    assert (job.error, job.attempts) == ("", 2) and job.steps <= 5 + 1


def test_the_trainer_s_own_marked_saves_do_not_push_out_the_last_sound_one(tmp_path):
    habit = """
import os
options = dict(save_steps=1, save_total_limit=1)
def in_step(model):
    global count
    is_first = os.environ["HOCKET_ATTEMPT"] == "1"
    count += is_first and trainer.state.global_step >= 2
    is_first and trainer.state.global_step == 5 and crash()
    return 0
"""
    job = run(tmp_path, text := script("habits", "Trainer", habit))
    assert (job.error, job.results) == ("", run(tmp_path / "whole", text, crashes=False).results)
    assert job.steps in (5 + 7, 6 + 7)  # the step that crashed may have been counted
    assert [it.name for it in tmp_path.glob("*checkpoint-*")] == ["checkpoint-9"]


@both
def test_a_job_that_is_evicted_after_such_a_training_can_run_again(tmp_path, framework):
    crash = """import os
def after(model): return os.environ["HOCKET_ATTEMPT"] < "3" and crash() or model.count
"""
    job = run(tmp_path, text := script("habits", framework, COUNT + crash))
    whole = run(tmp_path / "whole", text, crashes=False)
    assert (job.error, job.attempts, job.steps, job.results) == ("", 3, whole.steps, whole.results)
    assert "harmless=['model.count']" in run(tmp_path, text, job_id="2", attempts_before=1).error


@both
def test_another_job_s_is_refused_by_a_restart_too(tmp_path, framework):
    run(tmp_path, text := script("habits", framework, COUNT), [4], force=True, most_attempts=1)
    job = run(tmp_path, text, job_id="2", attempts_before=1)
    assert job.steps == 0 and "harmless=['model.count']" in job.error


def test_one_that_a_copy_brings_back_hides_no_later_sound_one(tmp_path):
    text = script("habits", "Lightning", LOSES_STATE)
    run(tmp_path, text, [2, 4], force=True, most_attempts=2)
    stale = (marked := next(tmp_path.glob("*.hocket-marked"))).read_bytes()
    copied = {it: it.read_bytes() for it in tmp_path.glob(".*.hocket-job")}
    assert not run(tmp_path, text, attempts_before=2).error and not marked.exists()
    for file, old in (copied | {marked: stale}).items():
        file.exists() or file.write_bytes(old)
    job = run(tmp_path, text, job_id="2")
    assert (job.error, job.steps) == ("", 0)
