"""All servers of an attempt get one secret for their steps, even while the key is rotated."""

from types import SimpleNamespace

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.sealing import Keys
from hocket.scheduler.replica import Replica
from hocket.scheduler.transport.connections import ServedAgent
from hocket.site.authenticator import Authenticator
from tests.agent.rig import make_site
from tests.scheduler.core.real_agents import Site

OLD, NEW = b"old", b"new"


def follower(core, secrets):
    leadership = SimpleNamespace(leading=False)
    return SimpleNamespace(state=core.state, keys=Keys(secrets), leadership=leadership)


def secret_at(core, folder, secrets, server):
    (site := make_site(folder)).token_key_file.write_bytes(secrets[0])
    agent = SimpleNamespace(_replica=follower(core, secrets), _authenticator=Authenticator(site))
    (launch,) = presence.desired(core.state, server).launches
    return ServedAgent._with_secret(agent, launch).step_secret


@pytest.mark.parametrize("at_the_leader", [[OLD], [NEW, OLD]])
def test_a_gang_keeps_the_key_that_the_leader_had_as_it_was_placed(tmp_path, at_the_leader):
    core = Site()
    core.do(commands.KeysAtHand(Keys(at_the_leader).names))
    core.start(JobSpec(("train",), 16), 0, 1)
    first = secret_at(core, tmp_path / "leader", at_the_leader, 0)
    core.do(commands.KeysAtHand(Keys([b"newest", NEW, OLD]).names))
    assert secret_at(core, tmp_path / "other", [b"newest", NEW, OLD], 1) == first


def test_a_replica_that_lacks_that_key_serves_no_agents():
    core = Site()
    core.do(commands.KeysAtHand(Keys([OLD]).names))
    assert not Replica.lacking_key.fget(follower(core, [NEW, OLD]))
    core.do(commands.KeysAtHand(Keys([NEW, OLD]).names))
    assert Replica.lacking_key.fget(follower(core, [OLD])) == Keys([NEW]).names[0]
