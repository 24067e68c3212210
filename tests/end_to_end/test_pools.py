"""Pools and exclusions on a running cluster, as the example's cluster file describes it."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.client import JobSpec, Refused
from hocket.lab.lab import Lab
from hocket.site.cluster_file import load_cluster
from tests.end_to_end.terminal import Terminal

EXAMPLE = Path(__file__).parents[2] / "examples/pools.toml"


@pytest.fixture(scope="module")
def hocket(tmp_path_factory: pytest.TempPathFactory) -> Terminal:
    return Terminal(tmp_path_factory.mktemp("pools"))


@pytest.fixture(scope="module")
def lab(hocket: Terminal) -> Iterator[Lab]:
    with Lab(load_cluster(EXAMPLE), hocket.site, loopback=True) as lab:
        yield lab


def servers_of(hocket: Terminal, job: str) -> list[str]:
    return sorted(task["server_name"] for task in hocket.json(f"status {job}")["tasks"])


def test_a_job_runs_in_its_pool_while_another_is_full(lab: Lab, hocket: Terminal) -> None:
    filling = hocket.script("-n 24 --process-per server", "sleep 600")
    waiting = hocket.script("-n 8", "true")
    job = hocket.script("-n 8 --pool a100 --exclude a2,h[1-2]", "echo $LOCAL_WORLD_SIZE")
    hocket.run(f"wait {job}")
    assert servers_of(hocket, job) == ["a1", "a3"]
    assert set(hocket.run(f"logs {job}").split()) == {"4"}
    assert servers_of(hocket, filling) == ["h1", "h2", "h3"]

    assert "the pool h100" in " ".join(hocket.run(f"why {waiting}").split())
    assert "a2,h[1-2]" in hocket.run(f"status {job}")
    assert "a100" in hocket.run("jobs --all") and "a100" not in hocket.run("jobs -a --pool h100")
    assert [each["name"] for each in hocket.json("servers --pool a100")] == ["a1", "a2", "a3"]
    assert [each["queued_jobs"] for each in hocket.json("pools")] == [1, 0]
    with lab.client() as client:
        with pytest.raises(Refused, match="the pool a100 has 12"):
            client.submit(JobSpec(("true",), 16, pool="a100"))
        client.cancel(filling)
        assert client.wait(waiting).state == "succeeded"


def test_a_new_kind_of_server_is_added(lab: Lab, hocket: Terminal) -> None:
    hocket.run("pool l40 --accelerators-per-server 2 --accelerator L40S")
    hocket.run("server add l1 --rack 3 --pool l40")
    job = hocket.script("-n 2 --pool l40", "true")
    assert "no server of l40 takes jobs" in hocket.attempt("doctor").stdout
    hocket.run("issue server 6")
    lab.agent_for(6).start()
    hocket.run(f"wait {job}")
    assert servers_of(hocket, job) == ["l1"]
    assert "2 L40S accelerators" in hocket.run("pools")
