"""No two live jobs are told to meet at one address and port."""

from hocket.agent.executor.environment import job_variables
from hocket.agent.executor.ports import GUARDED_OFFSET
from hocket.model.spec import JobSpec
from hocket.model.steps import PORT_OFFSET
from hocket.scheduler.core import presence
from tests.scheduler.core.driver import OK, Driver

PAIR, WHOLE_SERVER = JobSpec(("train",), accelerators=16), JobSpec(("train",), accelerators=8)


def meeting_place(site: Driver, server: int) -> tuple[str, int]:
    [launch] = presence.desired(site.state, server).launches
    variables = job_variables(launch)
    return variables["MASTER_ADDR"], int(variables["MASTER_PORT"])


def leave_a_late_rank(site: Driver, server: int) -> None:
    job = site.run(PAIR, 0, server)
    assert meeting_place(site, 0) == meeting_place(site, server)
    site.report(0, job, OK)
    site.report(0)


def test_a_gang_keeps_its_port_after_its_first_server_is_freed() -> None:
    site = Driver()
    for server in 1, 2, 3:
        while site.state.ledger.position % 128:  # so that no port differs by luck
            site.do()
        leave_a_late_rank(site, server)
    site.run(WHOLE_SERVER, 0)
    places = [meeting_place(site, server) for server in range(4)]
    assert len(set(places)) == 4
    assert all(GUARDED_OFFSET + 64 <= port - 9000 < PORT_OFFSET for _, port in places[1:])


def test_a_server_forgets_the_gangs_that_have_ended() -> None:
    site = Driver()
    for _ in range(3):
        job = site.run(PAIR, 0, 1)
        for server in 0, 1:
            site.report(server, job, OK)
            site.report(server)
    assert site.state.servers[0].gangs == (job,)
