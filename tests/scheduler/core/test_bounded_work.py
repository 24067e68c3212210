"""What a user or a server can make every replica do, when it applies an entry."""

from collections import Counter
from collections.abc import Callable

import msgspec
import pytest

from hocket.model import file_patterns, parallelism
from hocket.model import spec as specs
from hocket.model.api import PoolSettings, Submission
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Status
from hocket.model.resources import Machine, ServerSize
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded

NEEDY = JobSpec(("train",), memory_gib=4.0)


@pytest.fixture
def readings(monkeypatch: pytest.MonkeyPatch) -> Counter[str]:
    """How often the texts of specs are checked."""
    counts: Counter[str] = Counter()

    def counted(name: str, read: Callable[[str], object]) -> Callable[[str], object]:
        return lambda text: counts.update([name]) or read(text)

    for module, name in (
        (file_patterns, "check"),
        (parallelism, "parse"),
        (specs, "parse_array"),
        (specs, "parse_dependencies"),
    ):
        monkeypatch.setattr(module, name, counted(name, getattr(module, name)))
    return counts


@pytest.mark.parametrize("memory_gib", [5e-324, 1e-310, 1e-300])
def test_no_size_of_a_server_or_a_pool_makes_a_submission_raise(memory_gib: float) -> None:
    assert ServerSize(8, 64, memory_gib).slots_for(NEEDY) == 9
    status = Status("new", "boot", "host", 9000, machine=Machine(64, memory_gib))
    for cause in (
        commands.Reported(1, 0, status),
        commands.SetPool("default", PoolSettings(memory_gib=memory_gib)),
    ):
        site = Driver()
        site.do(cause)
        assert site.refusal(commands.Submit("alice", "key", NEEDY)) == "impossible"


def test_an_update_of_an_array_checks_no_text_again(site: Driver, readings: Counter[str]) -> None:
    array = site.submit(JobSpec(("train",), array="0-199", output="%j" * 512))
    readings.clear()
    site.do(commands.Update(array, "alice", JobUpdate(name="renamed")))
    assert site.state.jobs[f"{array}_7"].spec.name == "renamed"
    assert not readings


def test_reading_queued_jobs_checks_no_text_again(site: Driver, readings: Counter[str]) -> None:
    ended = site.submit(JobSpec(("train",)))
    site.do(commands.Cancel(ended, "alice"))
    for number in range(40):
        site.submit(JobSpec(("train",), mesh=f"dp=auto:.{number}", dependency=f"afterany:{ended}"))
    readings.clear()
    copy = loaded(snapshot.encode(site.state))
    assert sum(bool(job.spec.mesh) for job in copy.by_state["queued"].values()) == 40
    assert not readings


def test_the_one_text_that_each_change_checks_again_is_short() -> None:
    with pytest.raises(ValueError, match="4096"):
        Submission("key", JobSpec(("train",), image="torch", workdir="/" * 4097))


@pytest.mark.parametrize("field", ["mesh", "output", "error", "array", "dependency"])
def test_a_bad_text_is_refused_where_it_enters(field: str) -> None:
    body = {"key": "key", "spec": {"command": ["train"], field: "%?"}}
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(body, Submission)
