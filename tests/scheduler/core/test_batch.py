"""When a batch script runs again: on its own request, or after a server was lost."""

from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver

CRASH = Exit("exited", 1, rank=0, failed_s=5.0)


def script(**batch: bool) -> JobSpec:
    return JobSpec(("job.sh",), 16, time_limit_s=60, batch=replace(Batch("srun x"), **batch))


def test_a_requeued_script_runs_again_only_when_all_of_it_is_gone(site: Driver) -> None:
    job = site.run(script(), 0, 1)
    site.report(1, job, Exit("time_limit"))
    assert site.refusal(commands.Requeue(job, "alice")) is None
    assert site.state_of(job) == "stopping"
    site.report(0, job, CRASH)
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)
    assert site.refusal(commands.Requeue(job, "alice")) == "conflict"


def test_a_script_s_own_request_counts_whatever_its_other_servers_report_first(
    site: Driver,
) -> None:
    for first, second in (0, 1), (3, 2):
        job = site.run(script(), *sorted((first, second)))
        site.report(first, job, CRASH if first else OK)
        site.report(second, job, replace(CRASH, requeue=True))
        assert site.state_of(job) == "queued" and site.state.jobs[job].backoff.until_s


def test_a_cancellation_beats_a_requeue_in_either_order(site: Driver) -> None:
    for order in 1, -1:
        job = site.run(script(), 0, 1)
        both: list[commands.Command] = [commands.Cancel(job, "bob"), commands.Requeue(job, "bob")]
        for command in both[::order]:
            site.refusal(command)
        site.report(0, job, OK)
        site.report(1, job, OK)
        assert site.state_of(job) == "cancelled"


def test_a_script_may_forbid_its_requeue(site: Driver) -> None:
    job = site.run(script(requeue=False), 0, 1)
    assert site.refusal(commands.Requeue(job, "alice")) == "conflict"
    site.report(0, job, replace(CRASH, requeue=True))
    site.report(1, job, OK)
    assert site.state_of(job) == "failed"


def test_slurm_s_requeue_option_restarts_after_a_lost_server_alone(site: Driver) -> None:
    spec = replace(script(only_if_lost=True), restarts=3)
    crashed, unlucky = site.run(spec, 0, 1), site.run(spec, 2, 3)
    site.report(0, crashed, CRASH)
    site.report(1, crashed, OK)
    site.report(2, unlucky, CRASH)  # before anyone has noticed that its other server is dead
    site.fence(3)
    assert (site.state_of(crashed), site.state_of(unlucky)) == ("failed", "queued")
