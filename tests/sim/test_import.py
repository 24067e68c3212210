import gzip
from itertools import count, islice
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hocket.cli.main import run
from hocket.model.cluster import Cluster
from hocket.sim.importing.assumptions import Assumptions
from hocket.sim.importing.formats import read_log
from hocket.sim.importing.importer import import_log
from hocket.sim.importing.rows import LoggedJob
from hocket.sim.importing.table_log import SACCT_COMMAND
from hocket.sim.score import Wait
from hocket.sim.workload import load_workload
from hocket.site.files import BadFile

SACCT = Path(__file__).parent / "samples" / "sacct.txt"  # as Slurm 22.05.8 printed it
SWF = """; MaxProcs: 512
1 100 50 3600 128 -1 -1 128 7200 -1 1 7 2 4 -1 -1 -1 -1
2 130 -1 -1 -1 -1 -1 64 600 -1 5 7 2 -1 -1 -1 -1 -1
3 160 -1 90 -1 -1 -1 20 -1 -1 1 -1 -1 -1 -1 -1 -1 -1
"""
DAY_S = 86_400


def written(path: Path, text: str) -> Path:
    path.write_bytes(gzip.compress(text.encode()) if path.suffix == ".gz" else text.encode())
    return path


def test_a_real_slurms_accounts_are_read() -> None:
    log = read_log(SACCT)
    assert [job[1:8] for job in log.jobs[:4]] == [
        (12, 32, 0, 7200, "ada", "vision", "resnet-"),
        (12, 32, 2, 129_600, "ada", "vision", "resnet-"),
        (6, 64, 14, None, "ben", "speech", "asr|big"),
        (5, 1, 20, 14_400, "ben", "speech", "sweep"),
    ]
    assert len(log.jobs) == 10
    assert log.skipped == {"job steps": 13, "that never ran": 1}
    assert [job.accelerators for job in log.cpu_jobs] == [0]


def test_accounts_without_gpus_are_counted_in_servers(tmp_path: Path) -> None:
    path = written(tmp_path / "log", SACCT.read_text().replace("gres/gpu", "gres/other"))
    assert import_log(read_log(path), Assumptions()).workload.jobs[0].accelerators == 4 * 8


def test_the_standard_workload_format_is_read(tmp_path: Path) -> None:
    assert read_log(written(tmp_path / "log.swf.gz", SWF)).jobs == [
        LoggedJob(100, 3600, 128, 50, 7200, "user7", "group2", "program4"),
        LoggedJob(160, 90, 20),
    ]


def test_a_csv_may_have_the_usual_headers_or_its_own(tmp_path: Path) -> None:
    text = "Submit_Time,took,gpus\n1970-01-01 00:02:00,1:00:00,8\n60,30.5,2\n"
    log = read_log(written(tmp_path / "log.csv", text), columns={"run_s": "took"})
    assert log.jobs == [LoggedJob(60, 30.5, 2), LoggedJob(120, 3600, 8)]


HEADERS = {
    "sacct": "JobID|Submit|Start|Elapsed|AllocTRES|JobName",
    "csv": "submit_s,run_s,gpus,job_name",
    "swf": "; MaxProcs: 512",
}
ROWS = {
    "sacct": "1|{0}|{0}|01:00:00|cpu=4,node=1|train",
    "csv": "{0},3600,8,train",
    "swf": "1 {0} 0 3600 8 -1 -1 8 7200 -1 1 7 2 4 -1 -1 -1 -1",
}


def with_odd_rows(path: Path, kind: str, odd: list[str]) -> Path:
    """Ten sound rows before each odd one, and after the last."""
    sound = map(ROWS[kind].format, count(0, 60))
    lines = [line for row in [HEADERS[kind], *odd] for line in (row, *islice(sound, 10))]
    return written(path, "\n".join(lines))


@pytest.mark.parametrize(
    ("kind", "odd", "kept", "unreadable"),
    [
        ("sacct", ["1|5|5|INVALID|node=1|train"], 0, "line 12 ('INVALID' is not a number"),
        ("sacct", ["1|5|5|01:00|node=1|test-gres/gpu=1"], 1, ""),
        ("csv", ['5,60,8,"big'], 0, "line 12 (a quote is out of place)"),
        ("csv", ['5,60,8,"big', '5,60,8,small"'], 1, "line 12 (a quote is out of place)"),
        ("csv", ['5,60,8,"two\nlines"'], 1, ""),
        ("csv", ["5,60,1,024,train"], 0, "line 12 (it has 5 cells, and the header 4)"),
        ("csv", ["5,1e300,8,train"], 0, "line 12 ('1e300' is longer than any job)"),
        ("swf", ["1 100 50"], 0, "line 12 (field 4 is missing)"),
    ],
)
def test_an_odd_row_costs_no_other_and_is_named(
    tmp_path: Path, kind: str, odd: list[str], kept: int, unreadable: str
) -> None:
    imported = import_log(read_log(with_odd_rows(tmp_path / "log", kind, odd)), Assumptions())
    assert len(imported.workload.jobs) == 10 * (len(odd) + 1) + kept
    assert imported.notes.get("unreadable", "").startswith(unreadable)
    assert imported.notes.get("left out") == ("1 that could not be read" if unreadable else None)


@given(
    st.sampled_from(list(ROWS)),
    st.lists(st.text('15-:.,|" \t\0e', min_size=1).map("x{}".format), max_size=5),
)
def test_rows_read_are_rows_kept_and_rows_left_out(
    tmp_path_factory: pytest.TempPathFactory, kind: str, odd: list[str]
) -> None:
    log = read_log(with_odd_rows(tmp_path_factory.getbasetemp() / "odd.log", kind, odd))
    assert len(log.jobs) >= 10 * (len(odd) + 1)
    assert len(log.jobs) + log.skipped.total() == 10 * (len(odd) + 1) + len(odd)


def test_a_name_may_hold_a_bar_in_any_column(tmp_path: Path) -> None:
    text = "JobID|JobName|Submit|Start|Elapsed|AllocTRES|\n1|a|b|5|5|01:00|gres/gpu=2|\n"
    assert read_log(written(tmp_path / "log", text)).jobs == [LoggedJob(5, 60, 2, 0, recipe="a|b")]


def test_logged_waits_are_measured_in_the_window_as_simulated_ones_are(tmp_path: Path) -> None:
    rows = ["0,50", "60,140", "300,20", "640,5000", "700,0"]  # measured from 100 to 700
    text = "submit_s,wait_s,run_s,gpus\n" + "".join(f"{row},60,1\n" for row in rows)
    imported = import_log(read_log(written(tmp_path / "log", text)), Assumptions())
    assert imported.logged_wait == Wait.of([140, 20, 60, 0])


def test_a_period_begins_with_what_was_left_of_earlier_jobs(tmp_path: Path) -> None:
    rows = [
        "submit_s,wait_s,run_s,time_limit_s,accelerators",
        "0,0,100,,1",  # over before it
        f"0,400,{DAY_S},{2 * DAY_S},2",  # running
        f"0,{2 * DAY_S},500,600,3",  # queued
        f"{DAY_S + 5},0,700,,12",
        f"{DAY_S + 6},0,700,,64",  # too large
        f"{3 * DAY_S},0,100,,1",  # after it
    ]
    log = read_log(written(tmp_path / "log.csv", "\n".join(rows)))
    workload, notes, _ = import_log(
        log, Assumptions(from_day=1, days=1, cluster=Cluster.regular(2, 2))
    )
    assert [(job.submit_s, job.accelerators, job.time_limit_s) for job in workload.jobs] == [
        (0, 2, DAY_S + 400),
        (0, 3, 600),
        (5, 16, None),
    ]
    assert [job.worth_ms / 1000 for job in workload.jobs] == pytest.approx([400, 500, 700], abs=2)
    assert notes["rows"] == "6 read, 3 kept, 3 left out"
    assert notes["left out"] == "2 outside the period, 1 larger than the cluster"
    assert "1 job had to be rounded up" in notes["sizes"]


def test_the_last_days_of_a_log_are_taken_unless_others_are_asked_for(tmp_path: Path) -> None:
    rows = "".join(f"{day * DAY_S},60,{size}\n" for day, size in [(0, 1), (90, 2), (100, 3)])
    log = read_log(written(tmp_path / "log.csv", f"submit_s,run_s,gpus\n{rows}"))
    assert [job.accelerators for job in import_log(log, Assumptions()).workload.jobs] == [2, 3]


def test_an_import_sizes_a_cluster_for_the_load_and_says_what_it_assumed(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    rows = "".join(f"{number * 100},4000,64,user{number % 9}\n" for number in range(2000))
    log = written(tmp_path / "log.csv", f"submit_s,run_s,accelerators,user\n{rows}")
    options = ["--out", str(tmp_path), "--servers-per-rack", "16", "--load", "1.25"]
    assert run(["import", str(log), *options]) == 0
    workload = load_workload(tmp_path)
    assert (workload.cluster.accelerators, workload.cluster.hash_known) == (2560 / 1.25, False)
    assert {(job.pattern_declared, job.declared) for job in workload.jobs} == {(False, None)}
    assert len({(job.tenant, job.iteration_ms, job.pattern) for job in workload.jobs}) == 9
    for said in (capsys.readouterr().out, (tmp_path / "assumptions.txt").read_text()):
        assumed = [line.split()[0].strip(":") for line in said.splitlines() if "assumed" in line]
        assert assumed == ["fabric", "traffic", "recipes", "checkpoints"]


@pytest.mark.parametrize(
    ("text", "told"),
    [
        ("", "it is empty"),
        ("hello", "this is not sacct output"),
        ("JobID   JobName  Partition\n", "use `sacct --allusers"),
        ("submit_s,run_s\n1,2", "name one of its columns with --column accelerators=HEADER"),
        ("submit_s,run_s,gpus\n1,2,3\n4,nan,6", ":3: 'nan' is not a number"),
        ("submit_s,run_s,gpus\n1,0,3", "no job in it ever ran"),
        ("submit_s,run_s,gpus\n1,2,3", "arrive at one moment"),
        ("1 100 50 3600 128\n", ":1: field 9 is missing"),
    ],
)
def test_a_bad_log_gets_one_line(
    tmp_path: Path, capsys: pytest.CaptureFixture[str], text: str, told: str
) -> None:
    assert run(["import", str(written(tmp_path / "log", text)), "--out", str(tmp_path)]) == 1
    [line] = capsys.readouterr().err.splitlines()
    assert told in line


def test_the_sacct_command_asks_for_every_run_of_a_requeued_job() -> None:
    page = (Path(__file__).parents[2] / "docs/importing.md").read_text()
    assert "--duplicates" in SACCT_COMMAND
    assert SACCT_COMMAND in " ".join(page.replace("\\\n", "").split())


@pytest.mark.parametrize("place", range(6))
def test_a_line_break_in_any_column_makes_no_row(tmp_path: Path, place: int) -> None:
    def line(name, *others):
        return ",".join(map(str, [*others[:place], name, *others[place:]]))

    header = line("job_name", "id", "submit", "duration", "gpus", "wait", "cores", "memory")
    rows = [line('"a\nsecond try"', job, "2026-03-02", 7200, 8, 64, 4, 9) for job in range(3)]
    log = read_log(written(tmp_path / "log", "\n".join([header, *rows])))
    assert ([job.recipe for job in log.jobs], log.skipped) == (["a\nsecond try"] * 3, {})


@pytest.mark.parametrize(
    "times", ["46083.25|46083.5|02:00:00", "2026-03-02T06:00|2026-03-02T12:00|0.0833"]
)
def test_accounts_in_a_spreadsheets_numbers_are_refused(tmp_path: Path, times: str) -> None:
    text = f"JobID|Submit|Start|Elapsed|AllocTRES\n1|{times}|gres/gpu=8"
    with pytest.raises(BadFile, match="spreadsheet"):
        read_log(written(tmp_path / "log", text))


def test_limits_that_no_job_comes_near_are_pointed_out(tmp_path: Path) -> None:
    text = "submit,duration,gpus,time_limit\n0,7000,8,7200000\n5,3000,8,3600000"
    assert "time_limit (ms)" in read_log(written(tmp_path / "log", text)).columns
    log = read_log(written(tmp_path / "log", text.replace("limit", "limit (ms)")))
    assert [job.time_limit_s for job in log.jobs] == [7200, 3600] and "units" not in log.columns


def test_limits_that_cannot_be_seconds_need_a_unit(tmp_path: Path) -> None:
    text = "submit,duration,gpus,time_limit\n0,7000,8,120\n5,3000,8,60\n9,20,8,60"
    with pytest.raises(BadFile, match=r"time_limit \(min\)"):
        read_log(written(tmp_path / "log", text))
    log = read_log(written(tmp_path / "log", text.replace("limit", "limit (min)")))
    assert [job.time_limit_s for job in log.jobs] == [7200, 3600, 3600]
