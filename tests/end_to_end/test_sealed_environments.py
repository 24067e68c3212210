"""No disk of a replica and no backup shows an environment, and a restored job still gets it."""

import secrets

import pytest
from msgspec.structs import replace

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.site.files import write_secret
from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually

pytestmark = pytest.mark.slow


def test_a_job_is_held_on_a_site_with_another_key_and_runs_once_its_own_is_back(tmp_path):
    hocket, file, token = Terminal(tmp_path), tmp_path / "backup", secrets.token_hex()
    lab = Lab(lab_cluster(1, 1), hocket.site, replicas=1, policy="best-fit", loopback=True)
    (replica,) = lab.replicas
    spec = JobSpec(("sh", "-c", "echo $TOKEN >seen"), workdir=str(tmp_path), hold=True)

    def restart():
        replica.process.terminate()
        eventually(lambda: not replica.alive)
        replica.start()

    with lab, lab.client() as client:
        job = client.submit(replace(spec, login_env={"TOKEN": token})).job
        key = lab.site.token_key_file
        assert str(key) in hocket.run(f"store backup {file}")
        files = file, *(it for it in replica.data.rglob("*") if it.is_file())
        assert not any(token.encode() in each.read_bytes() for each in files)

        former = key.read_bytes()
        write_secret(key, secrets.token_bytes(32))
        restart()
        eventually(lambda: client.cluster().lacking_keys)
        hocket.run(f"store restore --yes {file}")
        eventually(lambda: "restore" in client.status(job).holds)
        eventually(lambda: "the replicas lack" in hocket.attempt(f"release {job}").stdout)
        assert "former.key" in hocket.attempt("doctor").stdout + hocket.run(f"why {job}")

        write_secret(key.with_name("former.key"), former)
        restart()
        assert client.wait(job).state == "succeeded"
        assert (tmp_path / "seen").read_text().strip() == token
