import json
import re
from pathlib import Path

import pytest

from hocket.cli.main import run


@pytest.fixture
def workload(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> Path:
    assert run(["workload", "tiny", "--racks", "8", "--out", str(tmp_path / "tiny")]) == 0
    assert "for 48 servers" in capsys.readouterr().err
    return tmp_path / "tiny"


def test_a_simulation_writes_a_log_that_scores_as_its_summary_says(
    workload: Path, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    log = tmp_path / "events.jsonl"
    assert run(["simulate", str(workload), "--policy", "cassini", "--out", str(tmp_path)]) == 0
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert f"{summary['goodput']:.2%}" in capsys.readouterr().out
    assert summary["goodput"] + sum(summary["losses"].values()) == pytest.approx(1)
    events = [json.loads(line) for line in log.read_text().splitlines()]
    assert {frozenset(event) - {"t", "event", "job"} for event in events} == {
        frozenset(keys)
        for keys in ([], ["servers"], ["period_ms", "shift_ms", "slip_ms", "loop_ms"])
    }

    assert run(["score", str(workload), str(log), "--json"]) == 0
    replayed = json.loads(capsys.readouterr().out)
    assert replayed["goodput"] == pytest.approx(summary["goodput"], abs=0.01)


def test_a_comparison_is_one_page_that_loads_nothing(
    workload: Path, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    report = tmp_path / "report.html"
    assert run(["compare", str(workload), "--policy", "ideal", "--out", str(report)]) == 0
    assert re.findall(r"^(\S+) +\d", capsys.readouterr().out, re.M) == ["ideal", "best-fit"]
    assert re.findall(r'(?:src|href)="(\w+)', report.read_text()) == ["data"] * 3


def test_a_bad_file_gets_one_line(workload: Path, capsys: pytest.CaptureFixture[str]) -> None:
    jobs = workload / "jobs.jsonl"
    jobs.write_text(jobs.read_text().replace('"gbps":', '"gbps":-', 1))
    assert run(["simulate", str(workload)]) == 1
    assert capsys.readouterr().err == f"hocket: {jobs}:1: gbps: expected `float` >= 0.0\n"
