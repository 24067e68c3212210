from msgspec import msgpack

from hocket.model.job import Profile, Request
from hocket.model.mesh import mesh_of
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.interning import interned
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.planning.columns import interned_requests


def test_jobs_stay_equal_and_share_their_words() -> None:
    declared, learned = Profile(500, 0.4, 300), Profile(600, 0.4, 300)
    spec = JobSpec(("python", "x" * 1000), env={"MODE": "fast"}, workdir="", declared=declared)
    jobs = [Job("1", "alice", "key", spec, 0, 0.0, True, profile=it) for it in (declared, learned)]
    one, other = (interned(msgpack.decode(msgpack.encode(job), type=Job)) for job in jobs)
    assert [one, other] == jobs
    assert one.spec.command[0] is other.spec.command[0]
    assert one.spec.env["MODE"] is other.spec.env["MODE"]
    assert one.spec.command[1] is not other.spec.command[1]


def test_requests_that_are_alike_share_their_values_and_stay_equal() -> None:
    profile = Profile(400.0, 1.0, 1.0, gated=True)
    sent = Request("1", 32, declared=profile, user="alice", mesh=mesh_of("ring", 4), ran_s=1.0)
    data = msgpack.encode(sent)
    one, other = (next(interned_requests([msgpack.decode(data, type=Request)])) for _ in "12")
    assert msgpack.encode(one) == data  # 1.0 has not become True
    assert one.user is other.user and one.mesh is other.mesh


def test_requests_that_come_together_keep_their_own_values() -> None:
    sent = [Request(str(n), 8, user=user, ran_s=n % 2) for n, user in enumerate(["al", "bo", "al"])]
    found = list(interned_requests(msgpack.decode(msgpack.encode(sent), type=list[Request])))
    assert found == sent and found[0].user is found[2].user
    assert not list(interned_requests([]))
