from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import OK, Driver, briefing
from tests.scheduler.invariants import loaded


def job_of(accelerators: int) -> JobSpec:
    return JobSpec(("train",), accelerators, tenant="vision")


def test_a_start_that_a_lower_quota_has_overtaken_goes_back_to_the_planner(site: Driver) -> None:
    site.run(job_of(8), 0)
    job = site.submit(job_of(8))
    site.do(commands.SetQuota("vision", 15))
    site.place(job, 1)
    assert site.state_of(job) == "queued"
    assert site.view(job).waiting
    site.do(commands.SetQuota("vision", 16))
    site.place(job, 1)
    assert site.state_of(job) == "starting"


def test_tasks_that_linger_still_count_against_the_quota(site: Driver) -> None:
    site.do(commands.SetQuota("vision", 28))
    gang = site.run(job_of(24), 0, 1, 2)
    site.report(0, gang, OK)
    site.do(commands.PartialRelease(gang, 1))
    for *_, view in site.news(), briefing(loaded(snapshot.encode(site.state))):
        assert (view.request.tenant, view.placed.still_on) == ("vision", (1, 2))

    pair = site.submit(job_of(16))
    site.place(pair, 0, 3)
    assert site.state_of(pair) == "queued"
    site.report(1, gang, OK)
    assert [view.placed.still_on for view in site.news()] == [(2,)]
    site.place(pair, 0, 3)
    assert site.state_of(pair) == "starting"


def test_a_partly_released_gang_is_billed_for_each_task_until_it_ends(site: Driver) -> None:
    def an_hour_passes() -> None:
        for _ in range(60):
            site.now_s += 60
            site.do()

    gang = site.run(job_of(24), 0, 1, 2)
    site.report(0, gang, OK)
    an_hour_passes()
    site.do(commands.PartialRelease(gang, 1))
    for server in (1, 2):
        an_hour_passes()
        site.report(server, gang, OK)
    assert site.state.ledger.accounts["alice"].spent["vision"].accelerator_s == (16 + 16 + 8) * 3600


def test_the_submitter_of_a_job_that_is_larger_than_the_whole_quota_is_told(site: Driver) -> None:
    def notice(key: str, spec: JobSpec) -> str:
        return site.do(commands.Submit("alice", key, spec)).notice

    site.do(commands.SetQuota("vision", 8))
    assert "may hold only 8 accelerators" in notice("large", job_of(16))
    assert not notice("fits", job_of(8))
    assert not notice("range", JobSpec(("train",), 16, min_accelerators=8, tenant="vision"))
    site.do(commands.SetQuota("vision", 0))
    assert "until an operator raises that" in notice("closed", job_of(1))
