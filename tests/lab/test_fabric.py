"""Real bytes on a real fabric: each link must carry what the model says it does."""

import json
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import pytest

from bench.fabric import BareFabric, bare_fabric
from hocket.gate import Timing
from hocket.lab import wiring
from hocket.lab.fabric import NoFabricError, tool
from hocket.lab.lab import SERVER_OVER_LINK, Lab, lab_cluster
from hocket.model.cluster import Cluster, Routing
from hocket.model.flows import seen_link_shares
from hocket.model.mesh import Dimension, Mesh, mesh_of
from hocket.model.plan import Pin

pytestmark = pytest.mark.usefixtures("namespaces")

ONE_BURST = "--loops 1 --iteration-ms 200 --comm-fraction 1 --gbps 0.2 --jitter 0"
BURST_BYTES = 5_000_000
RING = mesh_of("ring", 2)
MIXED = Dimension(2, "chain", 0.3), Dimension(2, "all_to_all", 0.7)


def assert_links_carry_their_shares(
    bare: BareFabric,
    cluster: Cluster,
    servers: Sequence[int],
    mesh: Mesh = RING,
    pins: Sequence[Pin] = (),
) -> None:
    dimensions = ",".join(f"{each.size}:{each.collective}:{each.share}" for each in mesh)
    before = bare.fabric.sent_bytes()
    bare.start("job", servers, f"{ONE_BURST} --dimensions {dimensions}", Timing())
    bare.finish()
    after = bare.fabric.sent_bytes()
    carried = [(new - old) / BURST_BYTES for new, old in zip(after, before, strict=True)]
    shares = seen_link_shares(cluster, servers, mesh, pins, ())
    assert carried == pytest.approx([shares.get(link, 0) for link in range(len(after))], abs=0.15)


@pytest.mark.parametrize(
    ("routing", "mesh"),
    [
        *(("hashed", mesh_of(pattern, 4, 2)) for pattern in ("ring", "grid", "all_to_all", "tree")),
        ("hashed", MIXED),
        ("sprayed", mesh_of("ring", 4)),
    ],
)
def test_packets_take_the_links_that_the_model_names(routing: Routing, mesh: Mesh) -> None:
    cluster = lab_cluster(3, 2, spines=3, routing=routing, link_gbps=0.5, hash_known=True)
    with bare_fabric(cluster) as bare:
        assert_links_carry_their_shares(bare, cluster, (4, 0, 1, 3), mesh)


@pytest.mark.parametrize("routing", ["hashed", "sprayed"])
def test_packets_between_pods_take_the_cores_that_the_model_names(routing: Routing) -> None:
    shape = {"spines": 2, "racks_per_pod": 2, "cores": 4, "link_gbps": 0.5, "hash_known": True}
    cluster = lab_cluster(4, 1, routing=routing, **shape)
    with bare_fabric(cluster) as bare:
        assert_links_carry_their_shares(bare, cluster, range(4), mesh_of("all_to_all", 4))


def test_a_pin_between_pods_names_a_core_whose_link_holds_a_burst_to_its_rate() -> None:
    shape = {"spines": 2, "racks_per_pod": 1, "cores": 4, "link_gbps": 1, "core_link_gbps": 0.05}
    cluster = lab_cluster(2, 1, routing="pinned", **shape)
    with bare_fabric(cluster) as bare:
        for source, core in (0, 3), (1, 2):
            line = f"{1 - source} {wiring.address(1 - source)} {core}\n"
            subprocess.run(bare.fabric.route_hook(source), input=line, text=True, check=True)
        pins = Pin(0, 1, (3,)), Pin(1, 0, (2,))
        assert_links_carry_their_shares(bare, cluster, (0, 1), pins=pins)
        bare.start("again", (0, 1), ONE_BURST, Timing())
        (loop,) = bare.finish()["again"].loops
    assert loop.burst_ms > 0.95 * 4 * 200


def test_by_default_the_kernel_spreads_two_servers_connections_over_the_spines() -> None:
    cluster = lab_cluster(2, 1, spines=2)
    knock = f"for port in range(1, 65): socket().connect_ex(({wiring.address(1)!r}, port))"
    with bare_fabric(cluster) as bare:
        command = [sys.executable, "-c", f"from socket import socket\n{knock}"]
        subprocess.run([*bare.fabric.enter("server0"), *command], check=True)
        sent = bare.fabric.sent_bytes()
    assert min(sent[cluster.uplink(0, spine)] for spine in (0, 1)) > 0


def test_a_pin_steers_a_flow_until_it_is_lifted() -> None:
    cluster = lab_cluster(2, 2, spines=3, routing="pinned", link_gbps=0.5, hash_known=True)
    pin = Pin(1, 2, ((cluster.hashed_spine(1, 2) + 1) % 3,))
    with bare_fabric(cluster) as bare:

        def tell_hook(*spines: object) -> None:
            lines = "".join(f"2 {wiring.address(2)} {spine}\n" for spine in spines)
            subprocess.run(bare.fabric.route_hook(1), input=lines, text=True, check=True)

        tell_hook("none", pin.spines[0] + 1 if pin.spines[0] < 2 else 0, pin.spines[0])
        assert_links_carry_their_shares(bare, cluster, (1, 2), pins=[pin])
        tell_hook("none")
        assert_links_carry_their_shares(bare, cluster, (1, 2))


def test_a_pairs_flows_are_spread_over_the_spines_of_its_pin() -> None:
    cluster = lab_cluster(2, 1, spines=4, routing="pinned", link_gbps=0.5)
    with bare_fabric(cluster) as bare:
        line = f"1 {wiring.address(1)} 3,1\n"
        subprocess.run(bare.fabric.route_hook(0), input=line, text=True, check=True)
        bare.start("job", (0, 1), f"{ONE_BURST} --flows-per-pair 32", Timing())
        bare.finish()
        sent = [bare.fabric.sent_bytes()[cluster.uplink(0, spine)] for spine in range(4)]
    assert [each > 0 for each in sent] == [False, True, False, True]
    assert sum(sent) == pytest.approx(BURST_BYTES, rel=0.15)


def test_a_link_holds_a_burst_to_its_rate() -> None:
    with bare_fabric(lab_cluster(2, 1, link_gbps=0.05)) as bare:
        bare.start("job", (0, 1), ONE_BURST, Timing())
        (loop,) = bare.finish()["job"].loops
    assert loop.burst_ms > 0.95 * 4 * 200


def test_a_link_does_not_count_the_headers_of_many_small_packets() -> None:
    with bare_fabric(lab_cluster(2, 1, link_gbps=0.05)) as bare:
        bare.start("job", (0, 1), f"{ONE_BURST} --gbps 0.002 --flows-per-pair 32", Timing())
        bare.finish()
        show = [*bare.fabric.enter("rack0"), tool("tc"), "-s", "-j", "qdisc", "show"]
        shown = subprocess.check_output([*show, "dev", "spine0", "root"])
        charged_bytes = json.loads(shown)[0]["bytes"]
    assert charged_bytes == pytest.approx(BURST_BYTES / 100, rel=0.4)


def test_a_server_can_be_held_to_its_rate_within_a_rack() -> None:
    with bare_fabric(lab_cluster(1, 2, link_gbps=0.05 / SERVER_OVER_LINK)) as bare:
        bare.fabric.limit_servers()
        bare.start("job", (0, 1), ONE_BURST, Timing())
        (loop,) = bare.finish()["job"].loops
    assert loop.burst_ms > 0.95 * 4 * 200


def test_a_refusal_of_namespaces_offers_loopback_and_leaves_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    refusing = tmp_path / "unshare"
    refusing.write_text("#!/bin/sh\necho 'unshare: Operation not permitted' >&2; exit 1\n")
    refusing.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    with pytest.raises(NoFabricError, match=r"Operation not permitted.*--loopback"):
        Lab(lab_cluster(2, 1), tmp_path / "lab")
    assert not (tmp_path / "lab").exists()
