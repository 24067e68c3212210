"""What the trial of a tap makes of its runs, and how its ranks meet."""

import json
import subprocess
import sys
from itertools import chain, repeat
from unittest.mock import Mock

import pytest

from hocket.cli.trial import _try_tap
from hocket.gate.trial import ranks as trial
from hocket.gate.trial.ranks import judge
from hocket.gate.trial.runs import Run
from hocket.guest.report import Report
from tests.gate.ports import kept_port

PLAIN = Run("", 100.0, 99.0, 99.5, "weights", "", (), 0)
WATCHED = PLAIN._replace(brisk_ms=99.5, library="2.28.9", marker=(7, 30_000, 101_000))
HELD = WATCHED._replace(step_ms=131.0, holds=40)


def faults(watched=WATCHED, held=HELD):
    """The first rank sends nothing between servers."""
    first = watched._replace(marker=(), fault="", weights="weights")
    verdict = judge([[PLAIN, PLAIN]], [[first, watched]], [held._replace(holds=0), held], 130.0)
    assert verdict.library == "2.28.9"
    return verdict.faults


def test_a_sound_trial_passes():
    assert faults() == []


@pytest.mark.parametrize(
    ("watched", "held", "fault"),
    [
        ({"weights": "other"}, {}, "weights differ"),
        ({}, {"weights": "other"}, "weights differ"),
        ({"brisk_ms": 100.1}, {}, "watching cost 1.1%"),
        ({"mean_ms": 103.0}, {}, "watching cost 3.5%"),  # in a few of the steps
        ({"marker": ()}, {}, "loop was not found"),
        ({"marker": (7, 3000, 12_000)}, {}, "loop was not found"),
        ({}, {"step_ms": 260.0}, "a step took 260.0 ms"),
        ({}, {"holds": 0}, "held to a period"),
        ({"fault": "died of signal 11"}, {}, "in the watched run, rank 1 died"),
        ({}, {"fault": "did not end within 90 s"}, "in the held run"),
    ],
)
def test_each_fault_fails_it(watched, held, fault):
    (found,) = faults(WATCHED._replace(**watched), HELD._replace(**held))
    assert fault in found


@pytest.mark.parametrize(
    ("plain_mean_ms", "watched_ms", "is_a_problem"),
    [(99.5, 100.1, True), (102.0, 100.1, False), (102.0, 104.0, True)],
)
def test_a_cost_within_a_busy_machine_s_noise_fails_the_tap_but_is_no_problem_of_the_site(
    monkeypatch, plain_mean_ms, watched_ms, is_a_problem
):
    plain, watched = PLAIN._replace(mean_ms=plain_mean_ms), WATCHED._replace(brisk_ms=watched_ms)
    verdict, found = judge([[plain]], [[watched]], [HELD], 130.0), Report("")
    monkeypatch.setattr("hocket.cli.tap_trial.trial_job", Mock())
    monkeypatch.setattr("hocket.cli.tap_trial.run_trial", lambda *_: (verdict, ""))
    _try_tap(Mock(), Mock(), found)
    assert verdict.faults
    assert (bool(found.problems), bool(found.skipped)) == (is_a_problem, not is_a_problem)


@pytest.mark.parametrize(("watched_ms", "passes"), [(99.5, True), (103.0, False)])
def test_a_plain_run_that_other_load_has_slowed_hides_no_cost(monkeypatch, watched_ms, passes):
    plains = chain([PLAIN._replace(brisk_ms=104.0, mean_ms=110.0)], repeat(PLAIN))
    watched = WATCHED._replace(brisk_ms=watched_ms, mean_ms=watched_ms + 0.5)

    def run(command, is_tapped, grid):
        return HELD if grid else watched if is_tapped else next(plains)

    monkeypatch.setattr(trial, "run", run)
    monkeypatch.setattr(trial.meeting, "gather", lambda own: [own])
    assert list(trial.try_tap(["train"]).faults) == ([] if passes else ["watching cost 4.0%"])


def test_ranks_can_meet_again_and_again_on_one_port():
    code = "from hocket.gate.trial.meeting import *; r = int(os.environ['RANK']); "
    code += "print([gather([n, r]) for n in range(5)])"
    with kept_port() as port:
        job = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": port}
        ranks = [
            subprocess.Popen(
                [sys.executable, "-c", code],
                env=job | {"RANK": str(rank), "WORLD_SIZE": "3"},
                stdout=subprocess.PIPE,
            )
            for rank in range(3)
        ]
        expected = [[[number, rank] for rank in range(3)] for number in range(5)]
        assert [json.loads(each.communicate()[0]) for each in ranks] == [expected] * 3
