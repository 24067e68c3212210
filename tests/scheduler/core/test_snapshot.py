from hocket.model.spec import JobSpec
from hocket.scheduler.core import commands, snapshot
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import contents, loaded, validate


def test_a_snapshot_is_of_the_moment_it_was_begun(site: Driver) -> None:
    running = site.run(JobSpec(("train",), 16), 0, 3)
    jobs = [site.submit(JobSpec(("train", "x" * 5000))) for _ in range(150)]
    site.do(*(commands.Cancel(job, "alice") for job in jobs[::-7]))
    site.do(commands.SetQuota("vision", 8), commands.SetLink(1, 0.0), commands.Drain(1, "fan"))
    site.do(commands.Once("operator", b"call", commands.SetQuota("speech", 8)))
    then, stream = contents(site.state), snapshot.encode(site.state)
    site.do(commands.Cancel(running, "alice"), commands.SetQuota("vision", 16))
    chunks = list(stream)
    assert len(chunks) > 1 and max(map(len, chunks)) <= snapshot.CHUNK_BYTES
    copy = loaded(chunks)
    validate(copy)
    assert contents(copy) == then != contents(site.state)
