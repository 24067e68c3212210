"""What Slurm's commands show of a job or a reservation is true, and has what clients read."""

from pathlib import Path

import pytest

from hocket.cli.main import run as hocket
from hocket.slurm.main import run
from tests.known_bugs import known_bug, the_bug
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


@known_bug("it says only whether `scontrol requeue` is allowed")
def test_requeue_tells_apart_a_job_that_outlives_its_server(admin, says, submit):
    jobs = submit("--requeue"), submit("")
    shown = ["Requeue=1" in says(f"scontrol show job {job}").split() for job in jobs]
    restarts = [bool(admin.status(job).spec.restarts) for job in jobs]
    assert shown[0] and restarts[0]
    with the_bug():
        assert shown[1] == restarts[1]


@known_bug("a borrower shows its script's QOS, even one that did not make it borrow")
def test_a_borrower_is_not_shown_with_the_qos_of_owners(admin, says):
    Path("job.sbatch").write_text("#!/bin/sh\n#SBATCH -G1 --hold --qos=normal\ntrue\n")
    job = says("hocket submit --borrow job.sbatch")
    assert admin.status(job).borrow
    shown = says(f"squeue -h -j {job} -o %q")
    with the_bug():
        assert shown == "borrow"


def test_a_maintenance_whose_only_server_is_removed_is_not_shown_with_all(says):
    says("hocket reservation add fan --maintenance --servers=server1 --duration=1h")
    says("hocket server remove server1")
    calendar, reservation = says("hocket calendar"), says("scontrol show reservation")
    assert "all of" not in calendar and "ALL_NODES" not in reservation
