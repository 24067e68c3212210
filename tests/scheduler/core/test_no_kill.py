"""With `--no-kill`, a batch script needs only its first server once it has begun."""

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK
from tests.scheduler.core.test_hangs import stall

SCRIPT = JobSpec(("script",), 24, process_per="job", batch=Batch("srun train", no_kill=True))


@pytest.mark.parametrize(("end", "state"), [(OK, "succeeded"), (Exit("exited", 3), "failed")])
def test_it_ends_as_its_script_does_and_not_before_every_task_is_gone(site, end, state):
    name = site.run(SCRIPT, 0, 1, 2)
    site.fence(2)
    assert site.state.jobs[name].state == "running" and not site.state.servers[2].tasks
    site.report(0, name, end)
    assert not site.state.jobs[name].is_finished and site.state.servers[1].tasks
    site.fence(1)
    job = site.state.jobs[name]
    assert job.state == state and job.latest.outcome.lost is None


@pytest.mark.parametrize(
    ("spec", "server"),
    [(SCRIPT, 0), (replace(SCRIPT, after_save="copy"), 2), (replace(SCRIPT, stoppable=True), 2)],
)
def test_it_still_needs_its_first_server_and_all_if_it_saves(site, spec, server):
    name = site.run(spec, 0, 1, 2)
    site.fence(server)
    assert site.state.jobs[name].stop_cause == "failure"


@known_bug("their stalls may still be those of the wait for the lost server")
def test_a_hang_is_noticed_on_the_servers_that_are_left(site):
    name = site.run(SCRIPT, 0, 1, 2)
    site.fence(2)
    site.wait(3600)
    stall(site, name, 0, 1)
    assert site.state.jobs[name].latest.rows.stalled == 2
    with the_bug():
        assert site.state.hung == {name}


def test_a_loss_just_before_its_start_was_heard_stays_the_reason(site):
    site.place(name := site.submit(SCRIPT), 0, 1, 2)
    site.ready(name, 0, 1, 2)
    for server in 1, 2:
        site.report(server, name)
    site.fence(2)
    assert site.state.jobs[name].stop_cause == "failure"
    site.report(0, name, Exit("exited", 143, cut_short="told"))
    site.report(1, name, OK)
    assert "server2" in site.state.jobs[name].reason
