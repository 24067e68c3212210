"""A steward serves only where no other could take its servers or its site from under it."""

import fcntl
from unittest.mock import Mock

from msgspec.structs import replace

from hocket.guest import landlord, replicas, steward
from hocket.guest.allocation import Allocation, survey
from hocket.guest.records import Claim, Records
from hocket.model import routes


def node_of(name, gib=64.0):
    return replace(survey(name, {"CUDA_VISIBLE_DEVICES": ""}), memory_gib=gib)


def test_replicas_go_only_to_nodes_that_answer_for_the_term(tmp_path, monkeypatch):
    records, nodes = Records(tmp_path), [node_of(f"n{n}") for n in range(4)]
    for node in nodes:
        records.put_node("a", node)
    (own := steward.Steward(records, Allocation("a", "n0", 4), print)).tend()
    for name in "n0", "n1", "n3":
        records.note_ready(records.term(), name)
    monkeypatch.setattr(steward, "OFFERS_S", 1e9)
    own.tend()
    assert records.term().hosts == ()
    monkeypatch.setattr(steward, "OFFERS_S", 0)
    own.tend()
    assert records.term().hosts == ("n0", "n1", "n3")


def test_a_replica_moves_only_once_nothing_else_can_have_its_disk(tmp_path, monkeypatch):
    records, names = Records(tmp_path), [f"n{n}" for n in range(4)]
    records.open()
    for name in names:
        records.put_node("a", node_of(name))
    records.claim_term(1, "a")
    records.begin_term(1, names[:3])
    lease = landlord.Lease(None, frozenset(names) - {"n1"})
    monkeypatch.setattr(landlord, "lease_of_step", lambda *_: lease)
    monkeypatch.setattr(steward.Steward, "_tend_servers", lambda _: None)
    monkeypatch.setattr(steward, "LEASE_EVERY_S", 0)
    monkeypatch.setattr(steward, "OFFERS_S", -1)
    own = steward.Steward(records, Allocation("a", "n0", 4), print)
    with records.lock_of("a", "n1").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        own.tend()
        assert records.term().number == 1
    for name in "n0", "n3", "n2":
        own.tend()
        assert records.term() == (2, "a", ())
        records.note_ready(records.term(), name)
    own.tend()
    assert records.term().hosts == ("n0", "n2", "n3")


def test_a_pool_follows_the_least_of_the_nodes_that_have_not_ended(tmp_path):
    records = Records(tmp_path)
    for server, (name, gib) in enumerate({"large": 64.0, "small": 4.0}.items()):
        records.claim_server(server, Claim(name, node_of(name, gib), 0))
    client = Mock(**{"servers.return_value": [Mock(server=n, pool="default") for n in range(2)]})
    own = steward.Steward(records, Allocation("large", "large"), print)
    assert [own._size_pools(client), own._size_pools(client)] == [True, False]
    records.note_ended("small")
    assert [own._size_pools(client), own._size_pools(client)] == [True, False]
    calls = [(call.args[0], call.args[1].memory_gib) for call in client.call.call_args_list]
    assert calls == [(routes.SET_POOL, 4), (routes.SET_POOL, 64)]


def test_a_site_that_has_given_out_a_server_is_never_made_anew(tmp_path):
    records = Records(tmp_path)
    nodes = [survey(name, {"CUDA_VISIBLE_DEVICES": ""}) for name in ("n1", "n2")]
    for node in nodes:
        records.put_node("a", node)
    replicas.make_site(records, nodes, steward.pool_for(nodes[0], []))
    (first := Mock(server=0, rack=0)).name = "n1"
    client = Mock(**{"servers.return_value": [first], "pools.side_effect": OSError("stale")})
    (own := steward.Steward(records, Allocation("a", "n1", 2), print))._admit_all(client)
    assert own._obstacles == {"stale"}
    assert (records.server_of("a", "n1"), records.is_made()) == (0, True)
