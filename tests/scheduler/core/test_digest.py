"""Equal states have equal digests, however they were reached, and no others have."""

import hashlib
import os
import subprocess
import sys
from random import Random

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.attempt import NO_ROWS
from hocket.scheduler.core.state.digest import Digester
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from tests.scheduler.core.driver import Driver
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.growth.site import Site
from tests.scheduler.growth.work import work_of
from tests.scheduler.invariants import loaded


def digest(state: State, digester: Digester | None = None) -> int:
    digester = digester or Digester()
    for _ in digester.take(snapshot.Image(state)):
        pass
    return digester.digest()


def digests(seed: int) -> list[int]:
    site = GeneratedSite(seed)
    return [digest(site.play(entries).state) for entries in range(20, 600, 20)]


def test_it_is_the_same_in_another_process():
    command = (
        sys.executable,
        "-c",
        "import tests.scheduler.core.test_digest as t; print(t.digests(8))",
    )
    printed = subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": "7"}, text=True)
    assert printed.strip() == str(digests(8))


def test_it_does_not_depend_on_how_a_value_is_held(site: Driver):
    job = site.state.jobs[site.submit(JobSpec(("train",)))]
    before = digest(site.state)
    spec = replace(job.spec, tenant="".join(job.spec.tenant), grace_s=int(job.spec.grace_s))
    site.state.put_job(replace(job, stored_spec=spec, ran_s=0, plan=replace(job.plan)))
    assert digest(site.state) == before


def test_two_servers_that_are_swapped_change_it(site: Driver):
    before = digest(site.state)
    site.state.servers.reverse()
    assert digest(site.state) != before


def test_a_wrong_value_in_a_shared_environment_changes_it(site: Driver):
    site.submit(JobSpec(("train",), login_env={"SEED": "1"}))
    before, pieces = digest(site.state), site.state.logins.pieces
    pieces |= {name: piece[:-1] + bytes([piece[-1] ^ 1]) for name, piece in pieces.items()}
    assert digest(site.state) != before


def wide_site(servers: int) -> tuple[Site, str]:
    site = Site(servers // 8)
    return site, site.run(JobSpec(("train",), 8 * servers), range(servers))


def with_a_row(state: State, job: str, node_rank: int, **fields: object) -> None:
    rows = state.jobs[job].latest.rows.with_fields([node_rank], **fields)
    state.put_job(state.jobs[job].with_attempt(rows=rows))


def hashed_bytes(monkeypatch, state: State, digester: Digester) -> int:
    sizes, blake2b = [], hashlib.blake2b
    with monkeypatch.context() as patch:
        patch.setattr(
            hashlib, "blake2b", lambda it, **how: sizes.append(len(it)) or blake2b(it, **how)
        )
        list(digester.take(snapshot.Image(state)))
    return sum(sizes)


def test_a_change_to_one_task_of_a_wide_job_hashes_few_of_the_others(monkeypatch):
    site, job = wide_site(2048)
    digest(site.state, digester := Digester())
    with_a_row(site.state, job, 1000, warning="slow")
    whole_bytes = len(msgpack.encode(site.state.jobs[job]))
    assert hashed_bytes(monkeypatch, site.state, digester) < whole_bytes / 4


def test_a_record_is_hashed_once_and_not_again_as_it_is_replaced(monkeypatch, site: Driver):
    digest(site.state, digester := Digester())
    job = site.state.jobs[site.submit(JobSpec(("train",)))]
    first_bytes = hashed_bytes(monkeypatch, site.state, digester)
    site.state.put_job(replace(job, timing=not job.timing))
    assert hashed_bytes(monkeypatch, site.state, digester) == first_bytes


def test_records_that_have_not_changed_cost_no_line_of_python():
    def lines(racks: int) -> int:
        site = Site(racks)
        jobs = [site.submit(JobSpec(("train",))) for _ in range(8 * racks)]
        digest(site.state, digester := Digester())
        site.do(commands.PutOnHold(jobs[7], "alice"))
        image = snapshot.Image(site.state)
        return work_of(lambda: list(digester.take(image)))

    lines(10)  # which makes the decoders
    assert lines(100) == lines(10)


def test_every_part_of_a_wide_job_counts_however_the_digest_got_there():
    site, job = wide_site(304)
    state, digester = site.state, Digester()
    seen = [digest(state, digester)]

    def check() -> None:
        seen.append(digest(state, digester))
        assert seen[-1] == digest(loaded(snapshot.encode(state))) and seen[-1] not in seen[:-1]
        list(snapshot.Image(state).parts(checksum := snapshot.Checksum()))
        assert digester.checksum() == checksum.total

    for node_rank in 0, 128, 303:
        with_a_row(state, job, node_rank, warning="slow")
        check()
    rows, peers = state.jobs[job].latest.rows, state.jobs[job].latest.peers
    for change in (
        {"rows": replace(rows, pages=(rows.pages[1], rows.pages[0], rows.pages[2]))},
        {"rows": replace(rows, stalled=1)},
        {"peers": peers[::-1]},
        {"rows": NO_ROWS, "peers": ()},
    ):
        state.jobs[job] = state.jobs[job].with_attempt(**change)
        seen.append(digest(state, digester))
        assert seen[-1] == digest(state) and seen[-1] not in seen[:-1]


def test_jobs_that_leave_or_change_places_are_followed(monkeypatch, site: Driver):
    monkeypatch.setattr("hocket.scheduler.core.state.digest.COMPARED_A_STEP", 4)
    jobs, digester, random = site.state.jobs, Digester(), Random(1)
    for _ in range(100):
        for _ in range(random.randrange(5)):
            name = str(random.random())
            jobs[name] = Job(name, "", "", JobSpec(("a",)), 0, 0.0, False)
        for name in random.sample(list(jobs), min(len(jobs), random.randrange(4))):
            job = jobs.pop(name) if random.random() < 0.6 else jobs[name]
            if random.random() < 0.5:
                jobs[name] = replace(job, revised=job.revised + 1)
        assert digest(site.state, digester) == digest(site.state)
