"""What `sacct`, `squeue` and `sinfo` print of given jobs and servers."""

import time
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hocket.client import Client
from hocket.model.api import FINISHED, JobSummary, Run, ServerView
from hocket.model.listings import JobRows, ServerGroup, ServerGroups
from hocket.slurm.main import run

HOUR_S = 3600
DAY_S = time.mktime((2020, 3, 2, 0, 0, 0, 0, 0, -1))
# It waited from one o'clock, ran from three, and failed at five.
JOB = JobSummary(
    *("1", "key", "train", "ada", "vision", "gpu", 8, 0, "failed", "", False, 1, 3, False),
    *(DAY_S + HOUR_S, DAY_S + 3 * HOUR_S, DAY_S + 5 * HOUR_S, None, None),
)
RUNNING = replace(JOB, job="2", state="running", exit_code=None, finished_s=None, nodes="n1")


@pytest.fixture
def site(monkeypatch):
    site = Mock()
    site.all_jobs.return_value = [JOB, RUNNING]
    site.call.side_effect = lambda route, query: JobRows(
        [job for job in site.all_jobs.return_value if job.state not in FINISHED], None
    )
    monkeypatch.setattr(Client, "for_site", lambda: nullcontext(site))
    return site


@pytest.fixture
def lines(site, capsys):
    def lines(command, code=0, **variables):
        name, *arguments = command.split()
        with pytest.MonkeyPatch.context() as patch:
            for variable, value in variables.items():
                patch.setenv(variable, value)
            assert run(name, arguments) == code
        return capsys.readouterr()[code].splitlines()

    return lines


def test_the_table_of_sacct_has_slurms_header_and_columns(lines):
    assert lines("sacct -S 2020-03-02")[:3] == [
        "JobID           JobName  Partition    Account  AllocCPUS      State ExitCode ",
        "------------ ---------- ---------- ---------- ---------- ---------- -------- ",
        "1                 train        gpu     vision          0     FAILED      3:0 ",
    ]


def test_sacct_has_a_jobs_cores_memory_and_eligibility(lines, site):
    job = replace(JOB, servers=2, cores=3, memory_gib=50, allocated_cores=6, time_limit_s=90)
    site.all_jobs.return_value = [replace(job, queued_s=DAY_S + 2 * HOUR_S)]
    asked = "sacct -nP -S 2020-03-02 -o ReqMem,ReqCPUS,CPUTime,TimelimitRaw,Eligible"
    assert lines(asked) == ["100G|6|12:00:00|2|2020-03-02T02:00:00"]
    assert lines(f"{asked} --noconvert")[0].startswith("102400M|")
    site.all_jobs.return_value = [replace(job, state="queued", fewest_servers=1)]
    assert lines(asked)[0].startswith("50G|3|")


def test_duplicates_are_the_evicted_runs_of_the_period(lines, site):
    runs = [
        Run(n, DAY_S + n * HOUR_S, DAY_S + n * HOUR_S + 60, 8, 1, end="evicted") for n in (1, 2)
    ]
    site.all_jobs.return_value = [replace(JOB, runs=tuple(runs))]
    asked = "sacct -DnP -o State -S 2020-03-02"
    assert lines(asked) == ["PREEMPTED", "PREEMPTED", "FAILED"]
    assert lines(f"{asked}T01:30") == ["PREEMPTED", "FAILED"]
    assert lines(f"{asked} -E now -s PR") == ["PREEMPTED", "PREEMPTED"]


def test_only_a_width_that_was_asked_for_cuts_a_cell(lines, site):
    site.all_jobs.return_value = [replace(JOB, job="1767225600001")]
    shown = lines("sacct -n -S 2020-03-02 -o JobID,JobName%4,State%-8")
    assert shown == ["1767225600001 tra+ FAILED   "]


@pytest.mark.parametrize(
    ("period", "states"),
    [
        ("-S 2020-03-02T02:00", ["PD"]),
        ("-S 2020-03-02T04:00 -E 2020-03-02T04:00", ["R"]),
        ("-S 2020-03-02T04:00 -E now", ["R", "F"]),
        ("-S 2020-03-02T05:30 -E now", []),
        ("", []),
    ],
)
def test_sacct_selects_by_the_states_that_a_job_had_in_the_period(lines, period, states):
    asked = f"sacct -nP -o JobID {period} -s"
    assert [state for state in ("PD", "R", "F", "CD") if "1" in lines(f"{asked} {state}")] == states
    assert ("2" in lines(f"{asked} R")) == (states != ["PD"])


@pytest.mark.parametrize(
    ("fields", "shown"),
    [
        ({"out_of_memory": True}, "OUT_OF_MEMORY|0:125"),
        ({"exit_code": None, "out_of_time": True}, "TIMEOUT|0:0"),
        ({"exit_code": None, "lost_server": True}, "NODE_FAIL|0:0"),
    ],
)
def test_an_end_has_slurms_own_state(lines, site, fields, shown):
    site.all_jobs.return_value = [replace(JOB, **fields)]
    state = shown.partition("|")[0]
    assert lines(f"sacct -nP -S 2020-03-02 -E now -s {state} -o State,ExitCode") == [shown]


def test_dates_follow_the_time_format_and_still_sort_by_time(lines, site):
    assert lines("squeue -h -o %S", SLURM_TIME_FORMAT="%s") == [f"{JOB.started_s:.0f}"]
    assert lines("sacct -nP -o Start", SLURM_TIME_FORMAT="relative") == ["2 Mar 2020"]
    site.all_jobs.return_value = [RUNNING, replace(RUNNING, job="3", started_s=DAY_S - HOUR_S)]
    assert lines("squeue -h -S S -o %S", SLURM_TIME_FORMAT="%H") == ["23", "03"]


def test_variables_stand_for_options_that_are_not_given(lines):
    assert lines("squeue -h", SQUEUE_FORMAT="%i:%j") == ["2:train"]
    assert lines("squeue -h -o %i", SQUEUE_FORMAT2="Name") == ["2"]
    assert lines("squeue -h", SQUEUE_STATES="PD") == lines("squeue -h", SQUEUE_NAMES="x") == []
    assert lines("squeue -h -o %i -p gpu", SQUEUE_PARTITION="cpu") == ["2"]
    assert lines("sacct -nP", SACCT_FORMAT="User,JobID") == ["ada|2"]
    assert lines("sacct -nPb", SACCT_FORMAT="User") == ["2|RUNNING|0:0"]


def test_what_cannot_be_honoured_is_refused_by_name(lines):
    assert "SQUEUE_LICENSES" in lines("squeue", 1, SQUEUE_LICENSES="matlab")[0]
    assert "SLURM_CLUSTERS" in lines("sinfo", 1, SLURM_CLUSTERS="other")[0]
    assert "SLURM_TIME_FORMAT" in lines("sacct -o Start", 1, SLURM_TIME_FORMAT="unix")[0]
    assert "--truncate" in lines("sacct -T", 1)[0]
    assert "1.batch" in lines("sacct -j 1.batch", 1)[0]


def test_the_columns_and_lines_of_squeue_are_where_slurm_has_them(lines, site):
    site.all_jobs.return_value = [replace(RUNNING, name="")]
    assert lines("squeue -l")[2].split()[4] == "RUNNING"


def test_sinfo_cuts_no_name_unasked(lines, site):
    pool = Mock(accelerators_per_server=8)
    pool.name = "eight-h100-with-nvlink"
    server = ServerView(
        0,
        "n1",
        0,
        "up",
        "",
        0,
        [],
        0,
        "replica",
        pool=pool.name,
        address="gpu001.rack1.example.org",
    )
    group = ServerGroup(server, 1, server.address, names=server.name, numbers="0")
    site.call.side_effect = lambda route, query: ServerGroups([pool], [group])
    assert lines("sinfo -hN")[0].split() == [server.address, "1", f"{pool.name}*", "idle"]
    assert lines("sinfo -h", SINFO_PARTITION="cpu") == lines("sinfo -h --states=") == []


def test_squeue_joins_only_the_waiting_elements_that_look_alike(lines, site):
    waiting = replace(RUNNING, state="queued", started_s=None, time_limit_s=60, waits_for="first")
    site.status.return_value.spec.array = "1-4"
    site.all_jobs.return_value = [
        replace(waiting, job="3_1"),
        replace(waiting, job="3_2", state="held", holds=("user",), waits_for=None),
        replace(waiting, job="3_3"),
        replace(waiting, job="3_4", time_limit_s=120),
    ]
    assert lines("squeue -h -t all -o %i|%r|%l") == [
        "3_[1,3]|Priority|1:00",
        "3_2|JobHeldUser|1:00",
        "3_4|Priority|2:00",
    ]


def test_squeue_fails_for_one_job_that_ended_long_ago(lines, site):
    site.status.return_value = replace(JOB, finished_s=time.time())
    assert lines("squeue -h -j 1") == []
    site.status.return_value = JOB
    assert "Invalid job id specified" in lines("squeue -h -j 1", 1)[0]


def test_sacct_shows_the_run_that_was_preempted_in_the_period(lines, site):
    first = Run(1, DAY_S + HOUR_S, DAY_S + HOUR_S + 60, 16, 2, nodes="n[7-8]", end="evicted")
    second = Run(2, DAY_S + 2 * HOUR_S, DAY_S + 2 * HOUR_S + 90, 16, 2, end="evicted")
    site.all_jobs.return_value = [replace(JOB, runs=(first, second)), RUNNING]
    asked = "sacct -nP -o JobID,State,Elapsed,ExitCode,NodeList,NNodes -S 2020-03-02"
    assert lines(f"{asked} -E 2020-03-02T01:30 -s PR") == ["1|PREEMPTED|00:01:00|0:0|n[7-8]|2"]
    assert lines(f"{asked} -E now -s preempted") == ["1|PREEMPTED|00:01:30|0:0|Unknown|2"]
    assert lines(f"{asked}T04:00 -E now -s PR") == []
    assert lines(f"{asked} -E now -s PR,F") == ["1|FAILED|02:00:00|3:0|None assigned|1"]
