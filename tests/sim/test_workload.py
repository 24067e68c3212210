import gzip
import json
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.model.job import Profile
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS
from hocket.sim.workload import load_workload, save_workload
from hocket.site.cluster_file import load_cluster
from hocket.site.files import BadFile

CLUSTER = "[cluster]\nracks = 2\nservers_per_rack = 4\nspines = 1\noversubscription = 4\n"
JOB = {
    "name": "first",
    "submit_s": 5,
    "accelerators": 32,
    "iterations": 100,
    "iteration_ms": 500,
    "comm_fraction": 0.4,
    "gbps": 250,
}


def write(folder: Path, second: dict[str, object] | str, cluster: str = CLUSTER) -> Path:
    if isinstance(second, dict):
        second = json.dumps(JOB | {"name": "second", "submit_s": 9} | second)
    (folder / "cluster.toml").write_text(cluster)
    (folder / "jobs.jsonl").write_text(f"{json.dumps(JOB)}\n\n{second}\n")
    return folder


@pytest.mark.parametrize(
    ("fields", "told"),
    [
        ({"jitter": 0.08}, Profile(500, 0.4, 250)),
        ({"declared": {"iteration_ms": 700}}, Profile(700, 0.4, 250)),
        ({"declared": {"comm_fraction": 0, "gbps": 100}}, Profile(500, 0, 100)),
        ({"declared": None}, None),
    ],
)
def test_the_scheduler_is_told_only_what_was_declared(
    tmp_path: Path, fields: dict[str, object], told: Profile | None
) -> None:
    workload = load_workload(write(tmp_path, fields))
    assert workload.jobs[1].request(workload.cluster).declared == told


def test_the_window_runs_from_the_first_submission_to_the_last_unless_given(tmp_path: Path) -> None:
    workload = load_workload(write(tmp_path, {}))
    assert (workload.from_s, workload.to_s) == (5, 9)
    workload = load_workload(write(tmp_path, {}, CLUSTER + "[measure]\nfrom_s = 0\nto_s = 60"))
    assert (workload.from_s, workload.to_s) == (0, 60)


@pytest.mark.parametrize(
    ("second", "told"),
    [
        ({"comm_fraction": 1.5}, "comm_fraction: expected"),
        ({"iterations": "many"}, "iterations: expected"),
        ({"declared": {"gbps": -1}}, "declared.gbps: expected"),
        ({"pattern": "tree"}, "pattern: invalid"),
        ({"iteratons": 3}, "iteratons: object contains unknown field"),
        ({"name": "first"}, "name: first is used twice"),
        ({"submit_s": 4}, "submit_s: earlier"),
        ({"accelerators": 12}, "accelerators: must be at most 8, or a multiple"),
        ({"accelerators": 72}, "accelerators: the cluster has only 64"),
        ({"pattern": "grid", "stages": 3}, "stages: must divide"),
        ({"save_s": 30}, "save_s: save_s and load_s go together"),
        ('{"name": "second"}', "submit_s: object missing"),
        ('{"name": ', "Input data was truncated"),
    ],
)
def test_a_bad_job_is_told_by_file_line_and_field(
    tmp_path: Path, second: dict[str, object] | str, told: str
) -> None:
    with pytest.raises(BadFile, match=f"^{tmp_path}/jobs.jsonl:3: {told}[^\n]*$"):
        load_workload(write(tmp_path, second))


def test_a_bad_window_is_told_by_file_line_and_field(tmp_path: Path) -> None:
    with pytest.raises(BadFile, match=r"cluster.toml:8: measure.to_s: the window"):
        load_workload(write(tmp_path, {}, CLUSTER + "[measure]\nfrom_s = 60\nto_s = 30"))


def test_jobs_may_be_gzipped_but_not_damaged(tmp_path: Path) -> None:
    workload, plain = load_workload(write(tmp_path, {})), tmp_path / "jobs.jsonl"
    packed = gzip.compress(plain.read_bytes())
    plain.unlink()
    (tmp_path / "jobs.jsonl.gz").write_bytes(packed)
    assert load_workload(tmp_path) == workload
    (tmp_path / "jobs.jsonl.gz").write_bytes(packed[:40])
    with pytest.raises(BadFile, match=r"jobs\.jsonl\.gz: "):
        load_workload(tmp_path)


@pytest.mark.parametrize("name", PRESETS)
def test_every_preset_is_saved_and_loaded_unchanged(tmp_path: Path, name: str) -> None:
    workload = generate(replace(PRESETS[name], racks=6, backlog=0))
    save_workload(workload, tmp_path)
    assert load_workload(tmp_path) == workload


def test_a_seed_fixes_a_workload() -> None:
    assert generate(PRESETS["tiny"], 1) == generate(PRESETS["tiny"], 1)
    assert generate(PRESETS["tiny"], 1) != generate(PRESETS["tiny"], 2)


def test_a_workload_starts_full_offers_its_load_and_is_uneven() -> None:
    workload = generate(PRESETS["tallow-full"])
    capacity, later = workload.cluster.accelerators, [j for j in workload.jobs if j.submit_s]
    first = sum(job.accelerators for job in workload.jobs if job.submit_s == 0)
    work_s = sum(job.accelerators * job.iterations * job.iteration_ms / 1000 for job in later)
    assert first / capacity == pytest.approx(1.1, abs=0.05)
    assert work_s / capacity / workload.to_s == pytest.approx(1.1, abs=0.05)
    tenants = Counter(job.tenant for job in later)
    recipes = Counter((job.comm_fraction, job.gbps) for job in later)
    assert tenants["team00"] / len(later) == pytest.approx(0.25, abs=0.04)
    assert sum(n for _, n in recipes.most_common(12)) / len(later) == pytest.approx(0.5, abs=0.05)


def test_the_usual_preset_declares_nothing_and_its_recipes_mostly_tell_the_truth() -> None:
    workload = generate(PRESETS["tallow-blind"])
    requests = [job.request(workload.cluster) for job in workload.jobs]
    assert not workload.cluster.hash_known
    assert {(each.mesh, each.declared) for each in requests} == {((), None)}
    assert sum(each.stoppable for each in requests) / len(requests) == pytest.approx(0.7, abs=0.03)
    [(commonest, _)] = Counter(job.recipe for job in workload.jobs).most_common(1)
    traffic = Counter((j.comm_fraction, j.gbps) for j in workload.jobs if j.recipe == commonest)
    assert 0.85 < max(traffic.values()) / traffic.total() < 1


def test_arrivals_follow_the_daily_rhythm() -> None:
    hours = [job.submit_s // 3600 for job in generate(PRESETS["daily"]).jobs]
    assert sum(3 <= hour < 9 for hour in hours) > 2 * sum(15 <= hour < 21 for hour in hours)


def test_reported_traffic_is_the_simulators_and_is_saved_with_a_workload(tmp_path: Path) -> None:
    workload = load_workload(write(tmp_path, {}, f"{CLUSTER}traffic_reported = true\n"))
    save_workload(workload, tmp_path / "copy")
    assert load_workload(tmp_path / "copy").traffic_reported
    assert not workload.blind().traffic_reported
    with pytest.raises(BadFile, match="hocket doctor --nccl"):
        load_cluster(tmp_path / "cluster.toml")
