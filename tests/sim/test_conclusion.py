"""Each figure in a comparison's opening sets like against like."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import get_args

import pytest
from msgspec.structs import replace

from hocket.cli.main import run
from hocket.sim import SimulatedPolicy, comparison, conclusion
from hocket.sim.comparison import Curves
from hocket.sim.workload import Workload

GOODPUTS = {
    "hocket": 0.9,
    "hocket-untimed": 0.87,
    "tidy": 0.8,
    "hocket-no-stops": 0.625,
    "switches": 0.5,
}


@pytest.mark.parametrize(
    ("limit", "said"),
    [(1.0, "it gains 48 against switches"), (0.1, r"it uses 115 less than switches")],
)
def test_hocket_without_stops_is_set_against_slurm_without_stops(
    limit: float,
    said: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
) -> None:
    honest = comparison._run

    def made_up(workload: Workload, policy: SimulatedPolicy, *rest: int) -> tuple[object, Curves]:
        summary, curves = honest(workload, "best-fit", *rest)
        share = GOODPUTS.get(policy, 0.4)
        return replace(summary, goodput=share, efficiency=share), curves

    monkeypatch.setattr(comparison, "_run", made_up)
    monkeypatch.setattr(comparison, "ProcessPoolExecutor", lambda *_: ThreadPoolExecutor(1))
    monkeypatch.setattr(comparison, "goodput_limit", lambda workload: limit)
    monkeypatch.setattr(Workload, "has_stops", True)
    assert run(["workload", "tiny", "--racks", "8", "--out", str(tmp_path)]) == 0
    assert run(["compare", str(tmp_path), "--seeds=1", f"--out={tmp_path}/report.html"]) == 0
    opening = " ".join(capsys.readouterr().out.split())
    assert "(tidy)" in opening and re.search(f"If no job may be stopped, {said}", opening), opening
    assert "queueing and placement give +7.0, and timing +3.0 more, which may be chance" in opening


def test_the_report_can_explain_each_policy() -> None:
    policies = get_args(SimulatedPolicy)
    assert len(set(map(conclusion._meaning, policies))) == len(policies)
