"""What Slurm's commands show of a job or a reservation is true, and has what clients read."""

from pathlib import Path

import pytest

from hocket.cli.main import run as hocket
from hocket.model import words
from hocket.slurm.main import run
from hocket.slurm.script import options_of
from tests.scheduler.served import Served


@pytest.fixture
def admin(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Served(tmp_path / "site", replicas=1) as served:
        monkeypatch.setenv("HOCKET_SITE", str(served.site.folder))
        monkeypatch.setenv("HOCKET_USER", "admin")
        yield served.client()


@pytest.fixture
def says(admin, capsys):
    def says(line):
        name, *arguments = line.split()
        assert (hocket(arguments) if name == "hocket" else run(name, arguments)) == 0
        return capsys.readouterr().out.strip()

    return says


@pytest.fixture
def submit(says):
    return lambda options: says(f"sbatch --parsable --hold --gpus=1 {options} --wrap true")


@pytest.mark.parametrize("field", ["CPUs/Task=4", "ArrayTaskThrottle=2"])
def test_a_job_shows_the_fields_that_clients_check_it_by(admin, says, submit, field):
    says(f"hocket pool {admin.pools()[0].name} --cores-per-server=96 --memory-gib=960")
    job = submit("--cpus-per-task=4 --array=0-5%2")
    shown = says(f"scontrol show job {job}").split()
    assert f"ArrayJobId={job}" in shown
    assert field in shown


def test_requeue_tells_apart_a_job_that_outlives_its_server(admin, says, submit):
    jobs = submit("--requeue"), submit("")
    shown = ["Requeue=1" in says(f"scontrol show job {job}").split() for job in jobs]
    restarts = [bool(admin.status(job).spec.restarts) for job in jobs]
    assert shown == restarts == [True, False]


def test_a_borrower_is_not_shown_with_the_qos_of_owners(admin, says):
    Path("job.sbatch").write_text("#!/bin/sh\n#SBATCH -G1 --hold --qos=normal\ntrue\n")
    job = says("hocket submit --borrow job.sbatch")
    assert admin.status(job).borrow
    assert says(f"squeue -h -j {job} -o %q") == "borrow"


def test_repeated_options_are_all_honoured_or_refused(admin, says, submit, capsys):
    first, second = submit(""), submit("")
    more = f"-d afterok:{first} -d afterok:{second} --exclude server0 --exclude server1"
    more += " --dependency= --exclude="
    spec = admin.status(says(f"hocket submit {more} -- true")).spec
    assert (spec.dependency, spec.exclude) == (
        f"afterok:{first},afterok:{second}",
        "server0,server1",
    )
    assert hocket(["cancel", "--name=a", "--name=b"])
    assert "more than once" in capsys.readouterr().err


def test_an_empty_value_in_a_script_does_not_swallow_the_next_option(admin, says):
    Path("job.sbatch").write_text('#!/bin/sh\n#SBATCH --comment "" --hold -G1 ""\ntrue\n')
    assert admin.status(says("sbatch --parsable job.sbatch")).state == "held"


@pytest.mark.parametrize("flag", ["--requeue", "--exclusive", "-Q"])
def test_an_empty_word_after_a_flag_is_passed_over(flag):
    lines = (f'#SBATCH {flag} {word} --comment "" --hold' for word in ('""', ""))
    with_it, without = (options_of(line, {}) for line in lines)
    assert with_it == without and with_it["comment"] == with_it["hold"] == ""


def test_a_name_does_not_replace_those_of_a_sets_parts(admin, capsys):
    Path("set.toml").write_text('command = ["true"]\n[[parts]]\nname = "a"\n[[parts]]\nname = "b"')
    assert hocket(["submit", "--file=set.toml", "--name=x"])
    assert "names of their own" in capsys.readouterr().err


def test_help_lists_the_options_that_are_taken(says):
    assert "--gpus-per-node" in says("sbatch --help").split()


def test_a_share_of_memory_is_shown_with_the_least_that_its_limit_may_be():
    assert words.resources(8, 64.0, is_a_share=True) == "8 cores and 56G to 64G of memory"


def test_a_maintenance_whose_only_server_is_removed_is_not_shown_with_all(says):
    says("hocket reservation add fan --maintenance --servers=server1 --duration=1h")
    says("hocket server remove server1")
    calendar, reservation = says("hocket calendar"), says("scontrol show reservation")
    assert "all of" not in calendar and "ALL_NODES" not in reservation
