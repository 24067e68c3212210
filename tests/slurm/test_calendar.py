"""The calendar and time limits through `scontrol` and `hocket`, on a running cluster."""

import time
from pathlib import Path

import pytest

from hocket.model.dates import parse_next_date
from tests.slurm.test_scripts import output, printed, shell, submit
from tests.waiting import eventually

WINDOW = "StartTime=now+60minutes Duration=120 Nodes=ALL Flags=MAINT,IGNORE_JOBS Users=root"
HOCKET, SCONTROL = "HOCKET_USER=admin hocket", "HOCKET_USER=admin scontrol"


def test_a_time_of_day_is_the_next_such():
    for word in "00:00", "23:59", "noon", "midnight":
        assert 0 < parse_next_date(word) - time.time() <= 25 * 3600


def test_a_window_is_shown_and_explained_until_it_is_called_off(client, commands):
    assert "only an operator" in shell(f"scontrol create reservation {WINDOW}").stderr
    assert "tuesday" in printed(f"{SCONTROL} create reservation ReservationName=tuesday {WINDOW}")
    answer = shell("sbatch --parsable --gpus=1 -t 240 --wrap 'echo ran'")
    job = answer.stdout.strip()
    assert "maintenance tuesday" in answer.stderr
    assert "for tuesday, in the calendar, to end" in client.why(job).words[0]
    assert printed(f"squeue -h -j {job} -o %r").strip() == "ReqNodeNotAvail"
    printed(f"{SCONTROL} update ReservationName=tuesday Duration+=30")
    assert "Duration=02:30:00" in printed("scontrol show res")
    assert "tuesday" in printed(f"{HOCKET} calendar")
    printed(f"{HOCKET} reservation remove tuesday")
    assert output(client, job) == ["ran"]


@pytest.mark.parametrize(
    ("given", "lasts_s"),
    [("EndTime=2099-01-01T12:00", 3600), ("Duration=120", 7200)],
)
def test_a_later_start_keeps_the_end_or_the_duration_that_was_given(
    client, commands, given, lasts_s
):
    usual = "ReservationName=works Nodes=ALL Flags=MAINT Users=root"
    printed(f"{SCONTROL} create reservation {usual} StartTime=2099-01-01T10:00 {given}")
    printed(f"{SCONTROL} update ReservationName=works StartTime=2099-01-01T11:00")
    (entry,) = client.calendar()
    printed(f"{SCONTROL} delete reservation works")
    assert entry.end_s - entry.start_s == lasts_s


def test_srun_runs_in_a_reservation_and_pools_show_their_limits(client, commands):
    printed(f"{HOCKET} reservation add paper --count 1 --duration 1h --tenant default")
    node = printed("sinfo -h -t resv -o %N").strip()
    line = "srun --reservation=paper --gpus=1 printenv SLURM_JOB_NODELIST SLURM_JOB_RESERVATION"
    assert printed(f"{line} </dev/null").split() == [node, "paper"]
    printed(f"{SCONTROL} delete reservation paper")
    pool = f"{HOCKET} pool {client.pools()[0].name}"
    printed(f"{pool} --usual-limit 1h --longest-limit 2d")
    assert printed("sinfo -h -o '%L %l'").split() == ["1:00:00", "2-00:00:00"]
    printed(f"{pool} --usual-limit none --longest-limit none")


def test_only_a_job_that_names_no_limit_gets_the_usual_one(client, commands):
    def limit_h(option):
        job = printed(f"sbatch --parsable --hold --gpus=1 {option} --wrap=true")
        return client.status(job).time_limit_s / 3600

    printed(f"{(pool := f'{HOCKET} pool {client.pools()[0].name}')} --usual-limit 1h")
    try:
        assert [*map(limit_h, ["", "-t 0", "--time=UNLIMITED"])] == [1, 8760, 8760]
        printed(f"{pool} --longest-limit 2d")
        assert [*map(limit_h, ["", "--time=infinite"])] == [1, 48]
    finally:
        printed(f"{pool} --usual-limit none --longest-limit none")


@pytest.mark.parametrize("more", ["Flags=DAILY", "Licenses=x", "Users=-bob", "StartTime=soon"])
def test_what_a_reservation_cannot_be_is_refused(client, commands, more):
    assert shell(f"{SCONTROL} create reservation {WINDOW} {more}").returncode == 1
    assert not client.calendar()


def test_a_running_job_follows_its_new_limits_with_its_notice_and_its_end(client, commands):
    job = submit("""
        #SBATCH --gpus=1 --time=60:03 --signal=B:USR1@3600
        trap 'told=1' USR1
        await() { until [ "$told" ]; do sleep 0.1; done; told=; echo told; }
        left() { srun bash -c 'echo $((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME))'; }
        await
        touch warned
        until [ "$(left)" -gt 10000 ]; do :; done
        touch extended
        await
        """)
    for sign, limit in ("warned", "+120"), ("extended", "60:01"):
        eventually(Path(sign).exists)
        printed(f"{SCONTROL} update JobId={job} TimeLimit={limit}")
    assert output(client, job) == ["told", "told"]
