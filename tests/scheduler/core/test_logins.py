"""The submitter's environment is kept once, sealed, and only while a job that has it can run."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import admission
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.elements import spec_to_run
from hocket.scheduler.core.state.sealing import Keys

LOGIN = {f"EBROOT{number}": "/apps/software" for number in range(600)} | {"TOKEN": "hunter2"}
OLD, NEW, BOTH = Keys([b"old"]), Keys([b"new"]), Keys([b"new", b"old"])


def stored(state):
    return b"".join(snapshot.encode(state))


@pytest.mark.parametrize("array", [None, "0-9999"])
def test_a_login_is_kept_once_and_dropped_with_its_last_job(site, array):
    jobs = [site.submit(JobSpec(("train",), array=array, login_env=LOGIN)) for _ in range(2)]
    pieces = list(site.state.logins.pieces.values())
    for job in jobs:
        assert [stored(site.state).count(piece) for piece in pieces] == [1] * 8
        site.do(commands.Cancel(job, "alice"))
        site.wait(1)
    assert not any(piece in stored(site.state) for piece in pieces)
    assert site.state.active_bytes == 0


def test_a_sweep_over_one_variable_shares_the_others_and_each_job_gets_its_own(site):
    logins = [LOGIN | {"SEED": f"seed-{number}"} for number in range(5)]
    first = site.submit(JobSpec(("train",), login_env=logins[0]))
    first_bytes, its_pieces = site.state.active_bytes, list(site.state.logins.pieces.values())
    later = [site.submit(JobSpec(("train",), login_env=login)) for login in logins[1:]]
    assert site.state.active_bytes < 2 * first_bytes
    site.do(commands.Cancel(first, "alice"))
    assert sum(piece not in stored(site.state) for piece in its_pieces) == 1

    loader = snapshot.Loader()
    loader.feed(stored(site.state))
    loaded = loader.finish()
    assert loaded.active_bytes == site.state.active_bytes
    assert [spec_to_run(loaded, loaded.jobs[job]).login_env for job in later] == logins[1:]


def submit(site, keys, key="key", **fields):
    whole = commands.Submit("alice", key, JobSpec(("train",), 8, login_env=LOGIN, **fields))
    spec, shared = admission.split(whole, keys)
    return site.do(replace(whole, spec=spec, shared=shared)).job


def test_only_a_launch_has_it_in_the_clear(site):
    site.place(submit(site, OLD), 0)
    assert b"hunter2" not in b"".join(site.entries) + stored(site.state)
    for keys in OLD, BOTH:
        [launch] = desired(site.state, 0, keys).launches
        assert launch.spec.login_env == LOGIN and not launch.stop


def test_one_that_an_earlier_release_stored_opens_with_any_key(site):
    piece = msgpack.encode({"TOKEN": "hunter2"})
    shared = commands.Shared(b"d" * 12, {b"d" * 12: piece})
    site.do(commands.KeysAtHand(NEW.names))
    site.place(
        site.do(commands.Submit("alice", "key", JobSpec(("train",), 8), shared=shared)).job, 0
    )
    assert desired(site.state, 0, NEW).launches[0].spec.login_env == {"TOKEN": "hunter2"}


@pytest.mark.parametrize("array", [None, "0-2"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_without_its_key_a_job_is_held_until_that_is_back(site, array, is_restored):
    job = submit(site, OLD, array=array)
    if is_restored:
        site.do(commands.Restored(1_800_000_100))
        for server in range(4):
            site.report(server, boot="again", replaces=site.state.servers[server].incarnation)
    site.do(commands.KeysAtHand(NEW.names))
    site.do(commands.Release(job, "admin"))
    name, other = job + "_2" * bool(array), submit(site, NEW, "1900000000000.other")
    assert site.state_of(name) == "held" and OLD.names[0] in site.state.jobs[name].reason
    assert "key" not in site.state.jobs[other].holds

    site.do(commands.KeysAtHand(BOTH.names))
    site.place(name, 0)
    assert desired(site.state, 0, BOTH).launches[0].spec.login_env == LOGIN


def test_one_that_was_placed_before_its_key_went_never_starts_without_its_environment(site):
    site.place(job := submit(site, OLD), 0)
    site.do(commands.KeysAtHand(NEW.names))
    [launch] = desired(site.state, 0, NEW).launches
    assert launch.stop and launch.unless_begun
    site.report(0, job, Exit("unstarted"))
    assert site.state.jobs[job].holds == ("key",)


def test_a_sealed_text_opens_only_whole_and_for_its_purpose():
    sealed = OLD.seal("ticket", b"text")
    assert OLD.open("ticket", sealed) == b"text"
    for spoilt in sealed[:-1], sealed[:5], sealed[:-1] + bytes([sealed[-1] ^ 1]), b"", b"text":
        assert OLD.open("ticket", spoilt) is None
    assert OLD.open("environment", sealed) is None and NEW.open("ticket", sealed) is None
