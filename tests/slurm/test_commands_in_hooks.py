"""A hook asks about its own server's jobs with that server's credentials, and about no others."""

import os
import socket
import sysconfig

import pytest

from hocket.cli.main import run
from hocket.client import Client, JobSpec, Refused
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from hocket.model.listings import RowQuery
from hocket.slurm import main as slurm
from tests.waiting import eventually

EPILOG = """#!/bin/sh
cd "$(dirname "$0")"
for node in $SLURMD_NODENAME localhost $(uname -n); do
    bin/squeue -h -u $SLURM_JOB_USER -w $node -t running -o %i
done >asking 2>&1
bin/scontrol show job $SLURM_JOB_ID | grep -o '^JobId=[0-9]*' >>asking
mv asking seen-by-$SLURM_JOB_ID
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """A job of Alice's runs on each server. The first agent has only its own credentials."""
    folder = tmp_path_factory.mktemp("hooks")
    (epilog := folder / "epilog").write_text(EPILOG)
    epilog.chmod(0o755)
    assert run(["slurm-commands", str(folder / "bin")]) == 0
    lab = Lab(lab_cluster(1, 2), folder / "site", loopback=True, replicas=1, users=["alice"])
    assert run(["issue", "server", "0", f"--site={lab.folder}", f"--out={folder}"]) == 0
    lab.agents[0].command += f"--epilog={epilog}", f"--site={folder / 'server-0'}"
    lab.agents[0].environment["PATH"] = sysconfig.get_path("scripts") + os.pathsep + os.defpath
    with lab, lab.client("alice") as client:
        jobs = [client.submit(on(n, "sleep", "600")).job for n in range(2)]
        eventually(lambda: all(client.status(job).state == "running" for job in jobs))
        yield folder, client, jobs


def on(server, *command):
    return JobSpec(command, exclude=f"server{1 - server}")


@pytest.fixture
def in_a_hook(site, monkeypatch):
    monkeypatch.setenv("HOCKET_SITE", str(site[0] / "server-0"))
    monkeypatch.setenv("HOCKET_SERVER", "0")
    monkeypatch.setenv("SLURM_SCRIPT_CONTEXT", "epilog_slurmd")


def test_an_epilog_sees_the_user_s_other_job(site):
    folder, client, jobs = site
    seen = folder / f"seen-by-{(short := client.submit(on(0, 'true')).job)}"
    eventually(seen.exists)
    assert [it for it in seen.read_text().split() if it != short] == [
        *[jobs[0]] * 3,
        f"JobId={short}",
    ]


@pytest.mark.parametrize("words", [[], ["-w", "server1"], ["-w", "server[0-1]"], ["-j", "2"]])
def test_a_question_that_goes_further_is_refused_and_not_cut_down(in_a_hook, words, capsys):
    assert slurm.run("squeue", words) == 1
    assert not capsys.readouterr().out


def test_a_server_can_do_nothing_else(site, in_a_hook):
    own = site[2][0]
    with Client.for_site() as client:
        assert [it.job for it in client.call(routes.ROWS, RowQuery(server=0)).rows] == [own]
        for call in (
            lambda: client.cancel(own),
            lambda: client.submit(JobSpec(("true",))),
            lambda: client.call(routes.LOG, api.LogQuery(), job=own),
            lambda: client.call(routes.TOKEN, api.TokenRequest()),
            lambda: client.call(routes.ROWS, RowQuery(job=int(site[2][1]))),
            client.jobs,
        ):
            with pytest.raises(Refused) as refusal:
                call()
            assert refusal.value.code == "forbidden"


def test_squeue_takes_each_name_of_a_node_and_refuses_others(site, monkeypatch, capsys):
    folder, client, jobs = site
    monkeypatch.setenv("HOCKET_SITE", str(folder / "site"))
    monkeypatch.setenv("HOCKET_USER", "alice")
    monkeypatch.setattr(socket, "gethostname", lambda: "server1.example.org")
    for name in "server1", client.servers()[1].address, "localhost", "server1.example.org":
        for states in "R", "all":
            assert slurm.run("squeue", ["-h", "-o%i", "-t", states, "-w", name]) == 0
            assert capsys.readouterr().out.split() == [jobs[1]]
    assert slurm.run("squeue", ["-w", "server1,typo"]) == 1
    assert "typo" in capsys.readouterr().err
