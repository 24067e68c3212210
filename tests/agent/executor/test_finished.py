"""An agent can tell a restored scheduler how its tasks ended, even after a restart."""

from msgspec.structs import replace

from hocket.model.messages import Peer
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

PEERS = Peer(0, "127.0.0.1", 29_500), Peer(1, "127.0.0.2", 29_500)


def test_a_restarted_agent_tells_of_a_gang_s_task_that_ended_well(
    scheduler: Scheduler, agent: AgentProcess
) -> None:
    scheduler.desire(gang := replace(launch("1", "true"), peers=PEERS, gang_port=29_800))
    end = scheduler.exit_of("1")
    scheduler.desire()
    eventually(lambda: not scheduler.task("1") and not any((agent.data / "held").iterdir()))
    agent.kill()
    scheduler._commit("void", (gang,))  # as a restore does
    agent.start(scheduler)
    told = eventually(lambda: scheduler.ended)
    assert [(one.job, one.attempt, one.exit) for one in told] == [("1", 1, end)]
