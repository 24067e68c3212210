import json
import re
from pathlib import Path

import pytest

from hocket.cli.main import run
from hocket.model.cluster import Cluster
from hocket.site.cluster_file import format_cluster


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
        for keys in ([], ["servers"], ["period_ms", "shift_ms", "slip_ms", "loop_ms", "burst_ms"])
    }

    assert run(["score", str(workload), str(log), "--json"]) == 0
    replayed = json.loads(capsys.readouterr().out)
    assert replayed["goodput"] == pytest.approx(summary["goodput"], abs=0.01)


def test_a_comparison_opens_with_its_conclusion_and_its_page_loads_nothing(
    workload: Path, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    report = tmp_path / "report.html"
    options = ["--policy", "hocket", "--seeds", "2", "--out", str(report)]
    assert run(["compare", str(workload), *options]) == 0
    opening, table, terms = capsys.readouterr().out.split("\n\n")
    goodput = {name: float(share) for name, share in re.findall(r"^(\S+) +(\S+)%", table, re.M)}
    slurm, said = re.findall(r"^Against tuned Slurm \((\S+)\),(.*)", opening, re.S)[0]
    assert list(goodput) == ["hocket", slurm, "best-fit", "limit"]
    gained, accelerators, hours = map(int, re.findall(r"\d+", said)[:3])
    signed = gained if "gains" in said.split()[:2] else -gained
    assert signed == pytest.approx((goodput["hocket"] - goodput[slurm]) * 3.84, abs=1)
    assert accelerators == 384
    assert hours == pytest.approx(gained * 1.5, abs=2)
    assert "loss won back" in terms
    assert " ".join(opening.split()) in report.read_text()
    assert re.findall(r'(?:src|href)="(\w+)', report.read_text()) == ["data"] * 3


def test_on_a_cluster_that_is_not_full_it_opens_with_the_time_used_and_the_waits(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    log, cluster, folder = tmp_path / "log.csv", tmp_path / "own.toml", str(tmp_path / "ours")
    rows = (f"{500 * n},420,{900 + 170 * (n % 7)},{(8, 24, 40, 16)[n % 4]}\n" for n in range(60))
    log.write_text("submit_s,wait_s,run_s,gpus\n" + "".join(rows))
    cluster.write_text(format_cluster(Cluster.regular(4, 4, spines=1, oversubscription=8)))
    assert run(["import", str(log), "--cluster", str(cluster), "--out", folder]) == 0
    options = ["--policy=hocket", "--policy=switches", "--seeds=1", f"--out={tmp_path}/report"]
    capsys.readouterr()
    assert run(["compare", folder, *options, "--json"]) == 0
    scores = {
        name: p["median"] for name, p in json.loads(capsys.readouterr().out)["policies"].items()
    }
    assert run(["compare", folder, *options]) == 0
    opening, table, _ = capsys.readouterr().out.split("\n\n")
    opening = " ".join(opening.split())

    told = re.search(
        r"uses (\d+) accelerator-hours (more|less) than tuned Slurm \((\S+)\)", opening
    )
    assert told
    ours, rival = scores.pop("hocket"), scores[told[3]]
    assert rival["efficiency"] == max(score["efficiency"] for score in scores.values())
    work_h = rival["goodput"] * 128 * 59 * 500 * 6 / 7 / 3600
    more_h = work_h / ours["efficiency"] - work_h / rival["efficiency"]
    assert int(told[1]) * (1 if told[2] == "more" else -1) == pytest.approx(more_h, abs=0.5)
    assert opening.startswith("The cluster is not full")
    assert "In your log they waited 7 min." in opening
    assert re.search(r"^log .* 7 min +7 min", table, re.M)


def test_a_bad_file_gets_one_line(workload: Path, capsys: pytest.CaptureFixture[str]) -> None:
    jobs = workload / "jobs.jsonl"
    jobs.write_text(jobs.read_text().replace('"gbps":', '"gbps":-', 1))
    assert run(["simulate", str(workload)]) == 1
    assert capsys.readouterr().err == f"hocket: {jobs}:1: gbps: expected `float` >= 0.0\n"
