"""A command changes all that it names, and nothing else."""

import os
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier
from unittest.mock import patch

import pytest

from hocket.cli.main import run
from hocket.client import Client
from hocket.slurm.control import scancel, scontrol
from tests.slurm.spies import cancellations
from tests.slurm.test_calendar import SCONTROL
from tests.slurm.test_scripts import printed, shell
from tests.waiting import DEADLINE_S, eventually


@pytest.fixture
def reservation(client, commands):
    printed(f"{SCONTROL} create Res=class Duration=60 NodeCnt=2 Users=alice,bob")
    yield f"{SCONTROL} update Res=class"
    printed(f"{SCONTROL} delete Res=class")


def at_once(monkeypatch, *lines):
    """No line sends its change before all have read what they need."""
    have_read, call = Barrier(len(lines)), Client.call

    def late(self, route, *given, **parts):
        if route.method != "GET":
            have_read.wait(DEADLINE_S)
        return call(self, route, *given, **parts)

    with monkeypatch.context() as changed, ThreadPoolExecutor(len(lines)) as pool:
        changed.setenv("HOCKET_USER", "admin")
        changed.setattr(Client, "call", late)
        assert not any(pool.map(scontrol, map(str.split, lines)))


def test_a_job_s_number_needs_no_equals_sign(client, commands):
    job = printed("sbatch --parsable --hold --wrap true")
    printed(f"scontrol update job {job} TimeLimit=5")
    assert client.status(job).time_limit_s == 300


def test_an_empty_filter_selects_nothing(client, commands):
    job = printed("hocket submit --hold -- true")
    for line in "squeue -h -n", "sacct -n --name", "hocket jobs --name", "scancel -n":
        done = shell(f"{line} ''")
        assert "--name is empty" in done.stderr and not done.stdout
    assert not printed("squeue -h -n a,") and shell("squeue -R ''").returncode
    assert not client.status(job).cancelled


def test_an_array_s_new_limit_reaches_its_running_elements(client, commands):
    array = printed("sbatch --parsable --array=0-1%1 -t 60 --wrap 'sleep 600'")
    eventually(lambda: client.status(f"{array}_0").state == "running")

    def limits():
        return [client.status(f"{array}_{n}").spec.time_limit_s / 60 for n in (0, 1)]

    printed(f"{SCONTROL} update JobId={array} TimeLimit=90")
    assert limits() == [90, 90]
    done = shell(f"scontrol update JobId={array} TimeLimit=120")
    assert done.returncode == 75 and f"job {array}_0 is running" in done.stderr
    assert limits() == [90, 120]
    client.cancel(f"{array}_1")
    printed(f"scontrol update JobId={array} TimeLimit=30")
    assert limits()[0] == 30


def test_an_array_s_release_reaches_an_element_that_was_held_alone(client, commands):
    array = printed("sbatch --parsable --array=0-1 --hold --wrap true")
    printed(f"scontrol hold {array}_1 && scontrol release {array}")
    assert not client.status(f"{array}_1").holds


def test_no_change_of_a_reservation_undoes_another(client, reservation, monkeypatch):
    changes = "Users+=carol Duration+=5", "Users+=dave Duration+=10", "Users-=bob Duration-=1"
    at_once(monkeypatch, *(f"update Res=class {each}" for each in changes))
    [entry] = client.calendar()
    assert sorted(entry.users) == ["alice", "carol", "dave"]
    assert round(entry.end_s - entry.start_s) == 74 * 60


def test_two_extensions_of_a_job_add_up(client, commands, monkeypatch):
    job = printed("sbatch --parsable --hold -t 60 --wrap true")
    at_once(monkeypatch, *(f"update JobId={job} TimeLimit+={n}" for n in (5, 10)))
    assert shell(f"scontrol update JobId={job} TimeLimit-=75").returncode == 1
    assert client.status(job).spec.time_limit_s == 75 * 60


def test_a_setting_means_what_it_does_to_slurm_or_is_refused(client, reservation):
    job = printed("sbatch --parsable --hold --nice=5 --wrap true")
    for setting in "Priority-=1", "Priority=0", "JobName+=a":
        assert "cannot honour" in shell(f"{SCONTROL} update JobId={job} {setting}").stderr
    for setting in "NodeCnt+=1", "NodeCnt=+1", "Accounts=default", "Users+=eve Users-=bob":
        assert "cannot honour" in shell(f"{reservation} {setting}").stderr
    printed(f"{reservation} Users=+carol,-bob")
    assert client.calendar()[0].users == ("alice", "carol")


def test_scancel_honours_its_variables_or_refuses_them(client, commands):
    running = printed("sbatch --parsable --wrap 'exec sleep 600'")
    eventually(lambda: client.status(running).state == "running")
    one, other = (printed(f"sbatch --parsable --hold -J {name} --wrap true") for name in "ab")
    assert "SCANCEL_INTERACTIVE" in shell("SCANCEL_INTERACTIVE=true scancel --me").stderr
    assert "name a job" in shell("SCANCEL_USER=alice scancel $UNSET").stderr
    printed("SCANCEL_NAME=a scancel --me")
    assert [client.status(job).cancelled for job in (running, one, other)] == [False, True, False]
    printed("SCANCEL_STATE=PENDING scancel --me")
    assert [client.status(job).cancelled for job in (running, other)] == [False, True]


def test_an_operator_s_login_name_does_not_select_two_users(lab, client, commands):
    line = "sbatch --parsable --hold --wrap true"
    hers, own = printed(line), printed(f"HOCKET_USER=admin {line}")
    assert "--me" in shell("HOCKET_USER=admin LOGNAME=idle scancel -u idle").stderr
    printed("HOCKET_USER=admin LOGNAME=alice scancel -u alice")
    assert client.status(hers).cancelled
    assert printed("HOCKET_USER=admin LOGNAME=idle squeue -h -u idle -o %i") == own
    printed("HOCKET_USER=admin scancel --me")


def test_named_jobs_are_cancelled_followers_first_and_the_caller_last(client, commands):
    first = printed("sbatch --parsable --hold --wrap true")
    follower = printed(f"sbatch --parsable -d afterany:{first} --wrap true")
    running, own = (printed("sbatch --parsable --wrap 'exec sleep 600'") for _ in "ab")
    eventually(lambda: {client.status(job).state for job in (running, own)} == {"running"})
    with (
        patch.dict(os.environ, HOCKET_JOB=own),
        cancellations() as asked,
    ):
        assert scancel([own, running, first, follower]) == 0
    assert asked == [follower, first, running, own]


def test_many_named_jobs_are_ordered_from_one_list(client, commands, monkeypatch):
    monkeypatch.setattr("hocket.slurm.control.MOST_ASKED_ALONE", 1)
    running = printed("sbatch --parsable --wrap 'exec sleep 600'")
    first = printed("sbatch --parsable --hold --wrap true")
    array = printed(f"sbatch --parsable -d afterany:{first} --array=1-3 --wrap true")
    last = printed(f"sbatch --parsable -d afterany:{array} --wrap true")
    eventually(lambda: client.status(running).state == "running")
    with (
        patch.object(Client, "status", autospec=True, side_effect=Client.status) as status,
        cancellations() as asked,
    ):
        assert scancel([running, first, last, array]) == 0
    assert asked == [last, array, first, running] and status.call_count == 1


def test_another_user_s_number_spoils_only_itself(client, commands):
    line = "sbatch --parsable --hold --wrap true"
    jobs = [printed(line), printed(f"HOCKET_USER=admin {line}"), printed(line)]
    assert printed(f"squeue -h -o %i -j {','.join(jobs)}").split() == jobs[::2]
    for options in "-s USR1", "":
        done = shell(f"scancel {options} {' '.join(jobs)}")
        assert done.returncode and f"job {jobs[1]}: job {jobs[1]} is another user's" in done.stderr
    assert [client.status(job).state for job in jobs[::2]] == ["cancelled"] * 2
    printed(f"HOCKET_USER=admin scancel {jobs[1]}")


def test_hocket_cancel_takes_followers_first_too(client, commands):
    first = printed("sbatch --parsable --hold --wrap true")
    follower = printed(f"sbatch --parsable -d afterany:{first} --wrap true")
    with cancellations() as asked:
        assert run(["cancel", first, follower]) == 0
    assert asked == [follower, first]


def test_scontrol_reads_how_a_job_is_named(client, commands):
    job = printed("sbatch --parsable --hold --wrap true")
    assert "cannot honour" in shell(f"scontrol release Name={job}").stderr
    assert "cannot honour" in shell(f"SLURM_CLUSTERS=other scontrol release {job}").stderr
    printed(f"scontrol release JobId={job}")
