"""Logs as sites really export them give the jobs that a clean log gives, or a refusal."""

import pytest

from hocket.cli.main import run
from hocket.sim.importing.assumptions import Assumptions
from hocket.sim.importing.formats import read_log
from hocket.sim.importing.importer import import_log
from hocket.sim.importing.rows import LoggedJob
from hocket.sim.workload import load_workload
from hocket.site.files import BadFile

DAY_S = 86_400
SACCT = "JobID|Submit|Eligible|Start|Elapsed|AllocTRES\n"
CLEAN = "submit_time,duration,gpus\n0,7200,8\n900,1800,16\n"
CLUSTER = """[cluster]
spines = 2
oversubscription = 4
[[servers]]
rack = 1
names = "gpu[1-4]"
[[servers]]
rack = 7
names = "gpu[5-8]"
"""


@pytest.fixture
def read(tmp_path):
    def read(text, **columns):
        (tmp_path / "log").write_bytes(text.encode())
        return read_log(tmp_path / "log", columns=columns)

    return read


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(",", ";"),
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", "|"),
        CLEAN.replace(",", ", "),
        "Jobs, March\n\n" + CLEAN + ",,\n",
        CLEAN.replace("\n900", "\nsubmit_time,duration,gpus\n900"),
        "Submit Time,Duration (min),GPUs\n0,120,8\n900,30,16\n",
        "submit_time;runtime_hours;gpus\n0;2;8\n900;0,5;16\n",
        "submit_time_ms,runtime_hours,gpus\n0,2,8\n900000,0.5,16\n",
        "submit_time,duration,gpus\n0,0 days 02:00:00,8\n900,0-00:30,16\n",
    ],
)
def test_a_table_is_the_same_however_it_was_saved(read, text):
    log = read(text)
    assert (log.jobs, log.unreadable) == ([LoggedJob(0, 7200, 8), LoggedJob(900, 1800, 16)], {})


def test_a_job_arrives_when_it_could_first_have_run(read):
    rows = "1|0|0|0|10:00|node=1\n2|0|600|660|10:00|node=1\n3|5|Unknown|9|10:00|node=1\n"
    assert [(job.submit_s, job.wait_s) for job in read(SACCT + rows).jobs] == [
        (0, 0),
        (5, 4),
        (600, 60),
    ]
    swf = "{} 0 {} 600 8 -1 -1 8 7200 -1 1 7 2 4 -1 -1 {} -1\n"
    chain = read(swf.format(1, 0, -1) + swf.format(2, 660, 1))
    assert [(job.submit_s, job.wait_s) for job in chain.jobs] == [(0, 0), (600, 60)]


def test_overlapping_exports_give_each_run_once_at_its_whole_length(read):
    march = SACCT + "1|0|0|0|10:00|node=1\n2|5|5|5|01:00|node=1\n"
    april = "JobID|Elapsed|Submit|Start|AllocTRES\n2|30:00|5|5|node=1\n2|02:00|2000|2000|node=1\n"
    log = read("Welcome to the login node\n" + march + april)
    assert [(job.submit_s, job.run_s) for job in log.jobs] == [(0, 600), (5, 1800), (2000, 120)]
    assert log.skipped == {"that repeat another row": 1}


def test_equal_rows_of_a_table_are_one_job_only_if_they_have_one_id(read):
    assert len(read("job_id,submit_s,run_s,gpus\n1,0,60,8\n2,0,60,8\n1,0,60,8\n").jobs) == 2
    assert len(read("submit_s,run_s,gpus\n0,60,8\n0,60,8\n").jobs) == 2


def test_a_point_that_may_mark_thousands_is_not_guessed_at(read):
    with pytest.raises(BadFile, match="may mark thousands"):
        read("submit_time;duration;gpus\n0;1.800;8\n")


def test_slurms_short_numbers_are_read(read):
    log = read(SACCT + "1|0|0|0|10:00|cpu=12K,gres/gpu=1.50K,node=192\n")
    assert log.jobs[0].accelerators == 1536


@pytest.mark.parametrize("first", [46_085.25, 20_260_301, 1_772_323_200_000, 20_260_301_120_000])
def test_dates_are_not_taken_for_seconds(read, first):
    with pytest.raises(BadFile, match="ISO date"):
        read("submit_time,duration,gpus\n" + "".join(f"{first + n},7200,8\n" for n in range(12)))


def test_a_spreadsheets_dates_are_read_once_the_header_says_so(read):
    early, late = read("submit_time (days),duration,gpus\n49085.5,60,8\n49097.5,60,8\n").jobs
    assert late.submit_s - early.submit_s == 12 * DAY_S


@pytest.mark.parametrize(
    "odd",
    [
        *(f"1700000005,7200,{gpus}" for gpus in (65_534, 2**32 - 2, 2**64 - 2, 9_999_999)),
        *(f"{submit_s},7200,8" for submit_s in (0, -1, 2**32 - 2)),
    ],
)
def test_an_absurd_value_costs_only_its_row(read, odd):
    rows = "".join(f"{1_700_000_000 + hour * 3600},7200,16\n" for hour in range(30))
    clean = f"submit_time,duration,gpus\n{rows}"
    imported = import_log(read(clean + odd), Assumptions())
    assert imported.workload == import_log(read(clean), Assumptions()).workload
    assert imported.notes["rows"] == "31 read, 30 kept, 1 left out"


def test_what_is_imported_can_be_simulated(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "log").write_text(CLEAN)
    (tmp_path / "site.toml").write_text(CLUSTER, encoding="utf-8-sig")
    assert run(["import", "log", "--cluster", "site.toml", "--out", "out"]) == 0
    workload = load_workload(tmp_path / "out")
    for file in (tmp_path / "out").iterdir():
        file.write_text(file.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_workload(tmp_path / "out") == workload
    assert run(["simulate", "out", "--out", "run"]) == 0

    (tmp_path / "site.toml").write_text(CLUSTER + '[links]\n"rack1>spine0" = 0\n')
    assert run(["import", "log", "--cluster", "site.toml", "--out", "other"]) == 1
    assert "a simulated link cannot be down" in capsys.readouterr().err
    assert not (tmp_path / "other").exists()


@pytest.mark.parametrize(
    ("title", "cell"),
    [("RunTimeMinutes", "90"), ("durationMs", "5400000"), ("duration (hh:mm)", "1:30")],
)
def test_a_unit_is_found_however_the_header_writes_it(read, title, cell):
    log = read(f"submit,{title},min_gpus,gpus\n0,{cell},1,8\n", run_s=title)
    assert log.jobs == [LoggedJob(0, 5400, 8)]


def test_of_two_columns_that_could_be_meant_neither_is_guessed(read):
    text = "run,submit_time,duration,gpus\n1,0,500,8\n"
    with pytest.raises(BadFile, match="run and duration could each be run_s"):
        read(text)
    assert read(text, run_s="duration").jobs == [LoggedJob(0, 500, 8)]


def test_a_row_that_was_cut_short_is_not_taken_for_a_smaller_job(read):
    rows = "".join(f"{n}|0|0|0|10:00|gres/gpu=16|name\n" for n in range(3))
    log = read(SACCT.replace("\n", "|JobName\n") + rows.removesuffix("6|name\n"))
    assert [job.accelerators for job in log.jobs] == [16, 16] and list(log.unreadable) == [4]


def test_the_parts_of_a_checkpointed_job_do_not_count_beside_their_summary(read):
    rows = (0, 100, 1), (0, 40, 2), (90, 60, 3)
    log = read("".join("1 0 {} {} 8 -1 -1 8 -1 -1 {} 1 1 1 1 1 -1 -1\n".format(*it) for it in rows))
    assert [job.run_s for job in log.jobs] == [100] and log.skipped.total() == 2


def test_an_import_replaces_an_earlier_one_but_never_a_sites_cluster_file(tmp_path):
    (tmp_path / "log").write_text(CLEAN)
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    for out, code in (tmp_path, 1), (tmp_path / "out", 0), (tmp_path / "out", 0):
        assert run(["import", str(tmp_path / "log"), "--out", str(out)]) == code
    assert (tmp_path / "cluster.toml").read_text() == CLUSTER
