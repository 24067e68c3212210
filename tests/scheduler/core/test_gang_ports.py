"""No two live jobs are told to meet at one address and port."""

from hocket.agent.executor.environment import job_variables
from hocket.agent.executor.ports import GUARDED_OFFSET, ports_of_others
from hocket.model.cluster import Cluster
from hocket.model.resources import SEATS
from hocket.model.spec import JobSpec
from hocket.model.steps import PORT_OFFSET
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state import commands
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
        while site.state.ledger.position % 112:  # so that no port differs by luck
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


def test_the_next_job_on_that_server_may_not_bind_the_gang_s_port() -> None:
    site = Driver()
    leave_a_late_rank(site, 1)
    site.run(WHOLE_SERVER, 0)
    [launch] = presence.desired(site.state, 0).launches
    of_gangs = [port for port in ports_of_others(launch) if port - 9000 in range(300, 428)]
    assert len(ports_of_others(launch)) == 1 + 4 * len(SEATS)
    assert of_gangs == [meeting_place(site, 1)[1]]


def test_more_gangs_than_the_usual_ports_still_get_one_each() -> None:
    site = Driver(Cluster.regular(2, 66))
    for server in range(1, 132):
        leave_a_late_rank(site, server)
    places = {meeting_place(site, server) for server in range(1, 132)}
    assert len(places) == 131
    assert ("host0", 9000 + PORT_OFFSET) not in places


def test_a_server_is_not_removed_while_a_gang_has_its_port_there() -> None:
    """If it were added again, it would have another number, and its ports would all seem free."""
    site, remove = Driver(), commands.RemoveServer(0)
    leave_a_late_rank(site, 1)
    assert site.refusal(remove) == "conflict"
    site.report(1, site.state.servers[1].tasks[0].job, OK)
    assert site.refusal(remove) is None
