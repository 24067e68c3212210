"""However long a report waits on its way into the log, it dates its task alike."""

import asyncio

import pytest
from msgspec import msgpack

from hocket.model.bitmaps import Bitmap
from hocket.model.messages import Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers.in_bulk import digest_of
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Entry, Proposal
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.peers import Forward
from hocket.scheduler.replication.proposals import Proposals
from tests.scheduler.core.driver import OK, START_S, Driver
from tests.scheduler.replication.test_outages import leader_of

AGENT = digest_of(["boot"])
RUNNING, ENDED = TaskStatus("1", 1, ran_s=2.0), TaskStatus("1", 1, OK, ran_s=1.5, ended_ago_s=0.5)


def reported(seen: TaskStatus) -> commands.Reported:
    return commands.Reported(0, 0, Status("boot", "boot", "host0", 9000, (seen,)))


def progressed(seen: TaskStatus) -> commands.Progressed:
    steps = commands.Steps("1", 1, (0,), (commands.TaskReport(seen),))
    return commands.Progressed(0, Bitmap.of([0]), AGENT, (steps,))


def append_late(site: Driver, command: commands.Command) -> None:
    """It is sent to a leader that is deposed after 1 s, and waits for 3 s with the next."""

    async def on_its_way() -> Proposal:
        loop, sent = asyncio.get_running_loop(), []
        loop.time = lambda: 0.0
        (proposals := Proposals(1, sent.append)).propose(command, None)
        await asyncio.sleep(0)
        loop.time = lambda: 1.0
        proposals.changed(site.epoch, Changes())
        (leader := leader_of(site)).receive(Forward(site.epoch, sent[-1]))
        loop.time = lambda: 4.0
        return msgpack.decode(leader._take_batch()[0], type=Proposal)

    ledger, proposal = site.state.ledger, asyncio.run(on_its_way())
    apply(site.state, Entry(site.epoch, ledger.position + 1, 0, ledger.at_s + 4, (proposal,)))


@pytest.mark.parametrize(
    "command",
    [
        reported(RUNNING),
        reported(ENDED),
        progressed(RUNNING),
        progressed(ENDED),
        commands.Attached(0, Bitmap.of([0]), AGENT, (commands.Run(0, "1", 1, 2.0),)),
    ],
)
def test_a_report_s_age_counts_its_wait_with_each_replica(command: commands.Command) -> None:
    site = Driver()
    site.place(job := site.submit(JobSpec(("train",), 8)), 0)
    site.ready(job, 0)
    site.wait(3)
    append_late(site, command)
    record = site.state.jobs[job]
    assert record.latest.started_s - START_S == 1.0
    assert record.finished_s in (None, START_S + 2.5)


@pytest.mark.parametrize(("clock_step_s", "began_s"), [(0, 1), (-3600, 1), (3600, 4)])
def test_a_later_report_puts_right_a_start_that_was_heard_late(clock_step_s, began_s) -> None:
    site = Driver()
    site.place(job := site.submit(JobSpec(("train",), 8)), 0)
    site.wait(4)
    site.say(0, job, ran_s=0.0)
    site.clock_error_s += clock_step_s
    site.wait(1)
    site.say(0, job, ran_s=4.0)
    assert site.state.jobs[job].latest.started_s - START_S == began_s
