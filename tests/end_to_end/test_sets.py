"""Sets on a running cluster: from a job file, and with parts that fail apart."""

import os
import sysconfig
from itertools import product
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.client import JobSpec
from hocket.client.errors import StillRunning
from hocket.lab import power
from hocket.lab.lab import Lab, lab_cluster
from tests.slurm.test_scripts import printed, shell
from tests.waiting import DEADLINE_S, eventually

JOB_FILE = """
name = "rl"
process_per = "server"
env = { WORD = "all" }

[[parts]]
name = "trainer"
accelerators = 16
command = ["sh", "-c", "until [ -s 2 ]; do sleep 0.1; done; cp $HOCKET_PARTS_FILE names; exit 4"]

[[parts]]
copies = 2
accelerators = 2
command = ["sh", "-c", "echo $HOCKET_SET $HOCKET_PARTS $WORD >$HOCKET_PART; sleep 600"]
"""
GROUP = (
    "touch began.$HOCKET_PART.$HOCKET_ATTEMPT;"
    "until [ -e enough ]; do cp $HOCKET_PARTS_FILE new.$HOCKET_SERVER;"
    "mv new.$HOCKET_SERVER seen.$HOCKET_PART; sleep 0.2; done"
)


@pytest.fixture(autouse=True)
def _at_the_site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", str(tmp_path / "site"))
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)


def test_a_job_file_s_parts_wait_start_and_fail_together(tmp_path: Path) -> None:
    Path("rl.toml").write_text(JOB_FILE)
    lab = Lab(lab_cluster(1, 3), tmp_path / "site", loopback=True, replicas=1)
    with lab, lab.client() as client:
        other = client.submit(JobSpec(("sleep", "600"), 8, process_per="server")).job
        job = printed("hocket submit --file rl.toml")
        eventually(lambda: "24 accelerators" in printed(f"hocket why {job}+2"))
        assert [part.attempt for part in client.status(job).parts] == [0, 0, 0]
        client.cancel(other)
        assert shell(f"hocket wait {job}").returncode == 4
        shown = printed(f"hocket status {job}+1")
        assert f"part {job}+0 of its set failed" in shown and "trainer" in shown
    assert Path("2").read_text().split() == [job, "3", "all"]
    names = [line.split()[::2] for line in Path("names").read_text().splitlines()]
    assert names == [["0", "trainer"], ["1", "rl"], ["2", "rl"]]


def test_a_part_restarts_alone_on_its_sound_server_and_the_others_hear(tmp_path: Path) -> None:
    cluster = lab_cluster(1, 4)
    lab = Lab(cluster, tmp_path / "site", loopback=True, replicas=1)
    power.enable_fencing(lab.site, cluster, silent_s=12)
    spec = JobSpec(("sh", "-c", GROUP), 8, process_per="server", grace_s=1, restarts=1)
    with lab, lab.client() as client:
        job = client.submit_set([spec, replace(spec, accelerators=16)], fail_apart=True).job
        eventually(lambda: Path("seen.0").exists() and Path("seen.1").exists())
        assert printed(f"hocket exec {job}+1 -- printenv HOCKET_PART") == "1"
        before = Path("seen.0").read_text()
        lost, sound = (task.server for task in client.status(f"{job}+1").tasks)
        lab.power_off(lost)
        eventually(Path("began.1.2").exists)
        assert sound in [task.server for task in client.status(f"{job}+1").tasks]
        eventually(lambda: before != Path("seen.0").read_text() == Path("seen.1").read_text())
        client.cancel(f"{job}+0")
        assert client.wait(f"{job}+0", DEADLINE_S).state == "cancelled"
        Path("enough").touch()
        parts = client.wait(job, DEADLINE_S).parts
        assert [(it.state, it.attempt) for it in parts] == [("cancelled", 1), ("succeeded", 2)]


def test_wait_tells_a_set_that_was_cancelled_from_one_that_dismissed_its_server(
    tmp_path: Path,
) -> None:
    server = JobSpec(("sleep", "600"), 1, name="server", grace_s=0)
    trainer = replace(server, name="trainer", command=("true",))
    codes = {"{job}": 1, "--state active": 1, "{job}+{place}": 0, "--name server": 0}
    lab = Lab(lab_cluster(1, 1), tmp_path / "site", loopback=True, replicas=1)
    with lab, lab.client() as client:
        for place, (words, code) in product([0, 1], codes.items()):
            job = client.submit_set([trainer, server] if place else [server, trainer]).job
            client.wait(f"{job}+{1 - place}", DEADLINE_S)
            with pytest.raises(StillRunning):
                client.wait(int(job), 0)
            printed(f"hocket cancel {words.format(job=job, place=place)}")
            assert shell(f"hocket wait {job}").returncode == code, (place, words)


def test_a_part_is_chosen_alone_by_a_filter_or_a_dependency(tmp_path: Path) -> None:
    server = JobSpec(("sleep", "600"), 1, name="server", grace_s=0)
    trainer = replace(server, name="trainer", command=("true",))
    lab = Lab(lab_cluster(1, 1), tmp_path / "site", loopback=True, replicas=1)
    with lab, lab.client() as client:
        printed("hocket slurm-commands .")
        job = client.submit_set([replace(trainer, hold=True), server]).job
        whole, first = (
            printed(f"hocket submit -n1 -d afterok:{job}{it} true") for it in ("", "+0")
        )
        for wrong in f"{job}+2", f"{whole}+1":  # each has the number of another job
            assert f"no job {wrong}" in shell(f"hocket submit -n1 -d afterok:{wrong} true").stderr
        assert printed(f"./squeue -h -j {job} -o %r").split() == ["JobHeldUser"] * 2
        client.release(job)
        printed(f"hocket wait --name trainer --timeout {DEADLINE_S}s")
        assert client.wait(first, DEADLINE_S).state == "succeeded"
        assert client.status(whole).state == "held"
        assert "other parts of its set are cancelled" in printed(f"hocket cancel {job}")
        job = client.submit_set([replace(server, hold=True), server]).job
        assert f"Set {job} is cancelled, with all of its parts" in printed(f"hocket cancel {job}")

        for cancel in "hocket cancel", "./scancel":
            job = client.submit_set([replace(server, name="unwanted"), server]).job
            eventually(lambda job=job: {it.state for it in client.status(job).parts} == {"running"})
            printed(f"{cancel} --name unwanted")
            assert [it.cancelled for it in client.status(job).parts] == [True, False]
