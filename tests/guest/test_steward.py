"""A steward serves only where no other could take its servers or its site from under it."""

from unittest.mock import Mock

import pytest

from hocket.guest import replicas, steward
from hocket.guest.allocation import Allocation, survey
from hocket.guest.records import Records
from hocket.model.errors import HocketError


class BeganError(Exception):
    pass


@pytest.mark.parametrize(
    ("script", "outcome"),
    [("echo ended", HocketError), ("echo running", BeganError), ("exit 1", BeganError)],
)
def test_an_allocation_that_the_landlord_takes_for_ended_does_not_join(
    tmp_path, monkeypatch, script, outcome
):
    monkeypatch.setattr(steward, "find_or_fetch_programs", Mock(side_effect=BeganError))
    (records := Records(tmp_path)).set_landlord(f"sh -c '{script}'")
    with pytest.raises(outcome):
        steward.Steward(records, Allocation("a", "n1"), print).run()


def test_a_site_that_has_given_out_a_server_is_never_made_anew(tmp_path):
    records = Records(tmp_path)
    nodes = [survey(name, {"CUDA_VISIBLE_DEVICES": ""}) for name in ("n1", "n2")]
    for node in nodes:
        records.put_node("a", node)
    replicas.make_site(records, nodes, steward.pool_for(nodes[0], []))
    (first := Mock(server=0, rack=0)).name = "n1"
    client = Mock(**{"servers.return_value": [first], "pools.side_effect": OSError("stale")})
    with pytest.raises(OSError, match="stale"):
        steward.Steward(records, Allocation("a", "n1", 2), print)._admit_all(client)
    assert (records.server_of("a", "n1"), records.is_made()) == (0, True)
