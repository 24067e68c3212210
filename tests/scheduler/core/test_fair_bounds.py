"""Each share is counted in what it costs, and one user's flood takes nothing of another's."""

import sys

import msgspec
import pytest

from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import admission
from hocket.scheduler.core.state import commands, state
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.storing import store

WIDE = "\N{GRINNING FACE}"


@pytest.mark.parametrize("letter", ["a", "\N{MICRO SIGN}", "\N{EN DASH}", WIDE])
@pytest.mark.parametrize("field", ["env", "command", "workdir", "checkpoint", "exclude"])
def test_a_text_is_counted_as_the_memory_that_it_takes(
    site: Driver, field: str, letter: str
) -> None:
    text = letter + "x" * 1000 if field != "exclude" else "server1" + "\N{EM SPACE}" * 1000
    value = {"env": {"A": text}, "command": ("train", text)}.get(field, text)
    plain = {"command": ("train",), "stoppable": True, "hold": True}
    site.submit(msgspec.convert(plain, JobSpec))
    before = site.state.active_bytes
    site.submit(msgspec.convert(plain | {field: value}, JobSpec))
    msgspec.msgpack.encode(text)  # as a snapshot does, after which Python keeps its UTF-8 too
    assert site.state.active_bytes - 2 * before >= sys.getsizeof(text) - 100


def test_a_new_name_is_counted_and_must_find_room(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    array = site.submit(JobSpec(("train",), array="0-199"))
    before = site.state.active_bytes
    rename = commands.Update(array, "alice", JobUpdate(name=WIDE * 256))
    with monkeypatch.context() as patch:
        patch.setattr(admission, "ACTIVE_BYTES", 2 * before + 100)
        assert site.refusal(rename) == "retry_later"
    site.do(rename)
    assert site.state.active_bytes >= before + 200 * 4 * 256
    site.do(commands.Update(array, "alice", JobUpdate(name="")))
    assert site.state.active_bytes == before


@pytest.mark.parametrize("prefix", ["chosen", "9999999999999."])
def test_one_user_takes_half_of_the_kept_keys_at_most(
    site: Driver, monkeypatch: pytest.MonkeyPatch, prefix: str
) -> None:
    monkeypatch.setattr(admission, "KEPT_KEYS", 20)
    for number in range(30):
        site.do(commands.Submit("mallory", f"{prefix}{number}", JobSpec(("train",))))
    site.do(*(commands.Cancel(job, "mallory") for job in site.state.jobs))
    store(site)
    assert not site.state.jobs
    assert len(site.state.ledger.accounts["mallory"].kept_keys) == 10
    site.submit(JobSpec(("train",)), "my-run")


def test_a_jobs_events_are_counted_and_cut_short_when_its_user_holds_a_whole_share(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = site.submit(JobSpec(("train",), hold=True))
    before = site.state.active_bytes
    for number in range(50):
        site.do(commands.SwitchTiming(job, bool(number % 2)))
    events = site.state.jobs[job].history
    taken_bytes = sum(sys.getsizeof(event) + sys.getsizeof(event.what) for event in events[5:])
    assert site.state.active_bytes - before >= taken_bytes > 3000
    monkeypatch.setattr(state, "WHOLE_SHARE_BYTES", before)
    site.do(commands.SwitchTiming(job, True))
    assert site.state.active_bytes == before
