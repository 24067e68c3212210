"""A few cases and random scripts of `bench/run stops`, in a real lab."""

from bench.stops.cases import CASES
from bench.stops.random_scripts import random_case
from bench.stops.trial import Case
from bench.stops.trials import run_trials

# By case, and whether its trainer uses the library.
EXPECTED = {
    (Case("train && publish", "stop", servers=2), True): "saved",
    (Case("train && publish", "late cancel", servers=2), False): "saved",
    (Case('trap exit TERM; echo "$(train)" >published', "stop"), True): "declined",
    (Case("train | (cat; publish)", "shutdown", servers=2), True): "saved",
    (Case("train && publish", "shutdown", servers=2), False): "saved",
    (Case("trap : TERM; train && publish", "bare shutdown", servers=2), True): "saved",
    (Case("train full && publish", "stop"), True): "declined",
    (Case("train itself", "stop"), True): "saved",
    (Case("train itself", "stop"), False): "published",  # which shows that a trial notices that
    (Case("python driver.py relay", "stop"), False): "declined",
    (Case("python driver.py relay", "stop", trainer="train.py"), False): "saved",
}


def test_a_few_cases(tmp_path):
    assert all(case in CASES for case, _ in EXPECTED)
    results = run_trials(list(EXPECTED), tmp_path, at_once=2)
    assert {
        case: result.verdict for case, result in zip(EXPECTED, results, strict=True)
    } == EXPECTED


def test_random_scripts_save_or_decline_once_they_train(tmp_path):
    cases = [random_case(seed) for seed in range(24)]
    for (case, _), result in zip(cases, list(run_trials(cases, tmp_path, at_once=3)), strict=True):
        is_early = result.verdict == "no save" and case.after_s is not None
        assert result.verdict in ("saved", "declined") or is_early, (str(case), result)
