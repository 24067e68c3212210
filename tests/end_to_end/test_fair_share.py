"""Fair share and estimated starts on a running cluster, through the command line and the client."""

from pathlib import Path

import pytest

from hocket.client import Refused
from hocket.lab.lab import Lab
from hocket.model.cluster import Cluster
from hocket.model.spec import JobSpec
from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually


def test_one_job_passes_anothers_twenty_under_a_new_leader(tmp_path: Path) -> None:
    hocket, go = Terminal(tmp_path), tmp_path / "go"
    script = f"until [ -e {go} ]; do sleep 0.1; done; sleep 1"
    spec = JobSpec(("sh", "-c", script), 8, process_per="server", tenant="vision")
    with (
        Lab(Cluster.regular(1, 1), hocket.site, loopback=True, users=["alice", "bob"]) as lab,
        lab.client("alice") as alice,
        lab.client("bob") as bob,
    ):
        assert "halves every 1h00m" in hocket.run("fair-share on --half-life 1h")
        assert "vision has 3 shares" in hocket.run("set-shares vision 3")
        assert hocket.attempt("set-shares vision 0").returncode
        with pytest.raises(Refused, match="operator"):
            bob.set_shares("vision", 100)
        flood = [alice.submit(spec).job for _ in range(20)]
        eventually(lambda: any(row.accelerator_hours for row in alice.shares().rows))
        job = bob.submit(spec).job

        epoch = hocket.json("cluster")["epoch"]
        hocket.run("handover")
        eventually(lambda: hocket.json("cluster")["epoch"] > epoch)
        starts_s = eventually(alice.estimated_starts)
        assert sorted(starts_s, key=starts_s.__getitem__) == flood[1:]
        assert list(bob.estimated_starts()) == [job]
        assert "only an estimate" in " ".join(bob.why(job).words)
        assert hocket.run("jobs").count("estimated start in") == 20
        assert [(row.user, row.usage) for row in bob.shares().rows] == [(None, 1.0)]
        assert "alice" in hocket.run("shares")

        go.touch()
        started_s = bob.wait(job).started_s
        assert started_s is not None
        alices = [each.started_s for each in alice.jobs().jobs]
        assert sum(at_s < started_s for at_s in alices if at_s) <= 2
