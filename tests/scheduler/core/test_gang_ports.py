"""No two live jobs are told to meet at one address and port."""

import pytest
from msgspec.structs import replace

from hocket.agent.core.state import AgentState
from hocket.agent.executor.environment import job_variables
from hocket.agent.executor.ports import GUARDED_OFFSET, ports_of_others
from hocket.model.cluster import Cluster
from hocket.model.messages import Meeting, Status, TaskStatus
from hocket.model.resources import SEATS
from hocket.model.spec import JobSpec
from hocket.model.steps import PORT_OFFSET
from hocket.scheduler.core.attempts import gang_ports
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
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
    assert len(ports_of_others(launch)) == 1 + 2 * len(SEATS)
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


def test_none_shares_its_port_with_a_forgotten_gang_whose_agent_is_unheard() -> None:
    """At whatever positions of the log they are placed."""
    ports = []
    for is_restored in False, True:
        site = Driver()
        if is_restored:
            site.do(commands.Restored(int(site.now_s)))
        ports.append(set())
        for site.state.ledger.position in range(1000, 1500):
            ports[-1].add(gang_ports.take(site.state, "1", 0))
    assert (len(ports[0]), len(ports[1]), ports[0] & ports[1]) == (112, 16, set())


@known_bug("both draw on one reserve")
def test_nor_with_one_that_began_just_after_an_earlier_restore() -> None:
    ports = []
    for after_s in 0, 600:
        site = Driver()
        site.do(commands.Restored(int(site.now_s) + after_s))
        ports.append(gang_ports.take(site.state, "1", 0))
    with the_bug():
        assert ports[0] != ports[1]


@pytest.mark.parametrize("is_heard", [True, False])
def test_a_gang_that_a_restore_forgot_keeps_its_port(is_heard: bool) -> None:
    before, restored = Driver(), Driver()
    while before.state.ledger.position % 112:
        before.do()
    leave_a_late_rank(before, 1)
    agent = AgentState("boot", "host1", 9000)
    wanted = presence.desired(before.state, 1)
    agent.handle(replace(wanted, incarnation=agent.incarnation))
    restored.do(commands.Restored(int(restored.now_s)))
    for number in 0, 2, 3:
        restored.report(number, replaces=restored.state.servers[number].incarnation)
    *_, status = agent.handle(replace(presence.desired(restored.state, 1), epoch=2))
    assert isinstance(status, Status)
    if is_heard:
        restored.do(commands.Reported(1, 0, status))
    while restored.state.ledger.position % 112:
        restored.do()
    restored.state.ledger.keys_in_doubt = False
    restored.run(PAIR, 0, 2)
    assert meeting_place(restored, 0) != meeting_place(before, 1)
    restored.do(commands.Reported(1, 0, status))
    [launch] = presence.desired(restored.state, 0).launches
    assert launch.taken_ports == (meeting_place(before, 1)[1],)
    restored.do(commands.Reported(1, 0, replace(status, tasks=())))
    assert not presence.desired(restored.state, 0).launches[0].taken_ports


@pytest.mark.parametrize(
    ("is_restored", "offset"), [(False, 300), (True, 0), (True, GUARDED_OFFSET), (True, 1000)]
)
def test_a_server_cannot_close_a_port_to_another_server_s_job(
    is_restored: bool, offset: int
) -> None:
    site = Driver()
    if is_restored:
        site.do(commands.Restored(int(site.now_s)))
        site.state.ledger.keys_in_doubt = False
        for number in 0, 2, 3:
            site.report(number, replaces=site.state.servers[number].incarnation)
    orphans, last = (TaskStatus("99", 1),), site.state.servers[1].incarnation
    lie = Status("liar.0", last, "host1", 9000, orphans, meeting=Meeting(0, 9000 + offset))
    site.do(commands.Reported(1, 0, lie))
    assert site.state.servers[1].orphans
    site.run(WHOLE_SERVER, 0)
    assert not presence.desired(site.state, 0).launches[0].taken_ports
