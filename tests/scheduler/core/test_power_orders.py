import pytest

from hocket.model.api import NewServer, Problem
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import hangs
from hocket.scheduler.core.servers import survey
from hocket.scheduler.core.servers.presence import silence_of
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.server import DEAD_REPLICA
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.invariants import loaded


def order(
    site: Driver, number: int, replica: int = 0, at_once: int = 2, an_hour: int = 6, ground="silent"
) -> str:
    """Why it is refused, if it is."""
    it = site.state.servers[number]
    limits = replica, at_once, an_hour, ground
    result = site.do(commands.OrderPowerOff(number, it.incarnation, it.silent_since_s, *limits))
    return result.message if isinstance(result, Problem) else ""


def wait(site: Driver, seconds: float) -> None:
    for _ in range(int(seconds // 60) + 1):
        site.now_s += 60
        site.do()


def test_an_order_needs_a_silence_and_frees_nothing(site: Driver) -> None:
    site.run(JobSpec(("train",), 8), 0)
    assert "has just been heard" in order(site, 0)
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0)
    assert site.busy_slots[0] == 8


def test_many_that_fall_silent_at_once_are_left_alone(site: Driver) -> None:
    site.do(commands.Detached(0, (0, 2)))
    assert "more than 1 fell silent at once" in order(site, 0, at_once=1)
    assert not order(site, 0, at_once=2)


@pytest.mark.parametrize("is_drained_later", [False, True])
def test_those_that_were_switched_off_still_count_as_having_fallen_silent(
    site: Driver, is_drained_later: bool
) -> None:
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0, at_once=1)
    site.fence(0)
    if is_drained_later:
        site.do(commands.Drain(0, "to be repaired"))
    site.wait(40)
    site.do(commands.Detached(0, (2,)))
    assert "more than 1 fell silent at once" in order(site, 2, at_once=1)


def test_a_server_that_died_long_before_does_not_count_as_one_of_them(site: Driver) -> None:
    site.do(commands.Detached(0, (2,)))
    wait(site, survey.AT_ONCE_S)
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0, at_once=1)


def test_those_that_do_not_come_back_from_a_restore_fell_silent_at_once(site: Driver) -> None:
    wait(site, survey.AT_ONCE_S)
    site.do(commands.Detached(0, (0,)))
    site.report(0)
    site.do(commands.Restored(int(site.now_s)))
    assert "fell silent at once" in order(site, 0)


def test_a_rack_is_never_switched_off_even_one_server_at_a_time(site: Driver) -> None:
    site.fence(1)
    site.do(commands.Detached(0, (0,)))
    assert "no server of its rack" in order(site, 0, at_once=100)
    site.do(commands.AddServer(NewServer("alone", rack=2)))
    site.report(4)
    site.do(commands.Detached(0, (4,)))
    assert not order(site, 4, at_once=100)


def test_a_drained_server_is_left_to_its_operator(site: Driver) -> None:
    site.do(commands.Drain(0, "upgrade"), commands.Detached(0, (0,)))
    assert "drained" in order(site, 0)


def test_so_is_one_whose_agent_cannot_register_for_unknown_processes(site: Driver) -> None:
    site.do(commands.Detached(0, (0,)))
    status = Status("next", "boot", "host0", 9000, problem="process 7 is unknown", incomplete=True)
    site.do(commands.Reported(0, 0, status))
    assert "process 7" in order(site, 0)
    site.report(0, boot="next", replaces="boot")
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0)


def test_the_rate_holds_across_leaders_and_counts_a_silence_once(site: Driver) -> None:
    site.do(commands.Detached(0, (0, 2)))
    assert not order(site, 0, an_hour=1)
    site.epoch, site.state = 2, loaded(snapshot.encode(site.state))
    assert not order(site, 0, replica=1, an_hour=1)
    assert "limit of 1 an hour" in order(site, 2, replica=1, an_hour=1)
    wait(site, survey.HOUR_S)
    assert not order(site, 2, replica=1, an_hour=1)


@pytest.mark.parametrize("first_closed", [0, 1])
def test_a_mended_server_takes_no_job_while_any_order_is_open(
    site: Driver, first_closed: int
) -> None:
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0, replica=0)
    (replaced,) = site.state.servers[0].power_orders
    assert not order(site, 0, replica=0) and not order(site, 0, replica=1)
    site.fence(0)
    site.report(0, boot="mended", replaces=site.state.servers[0].incarnation)
    orders = site.state.servers[0].power_orders
    for closed in replaced, orders[first_closed], orders[1 - first_closed]:
        assert (site.state.servers[0].state, site.state.servers[0].usable) == ("unready", False)
        site.do(commands.ClosePowerOrder(0, closed))
    assert site.state.servers[0].usable


def test_a_server_cannot_escape_an_order_by_being_removed_and_added_again(site: Driver) -> None:
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0)
    removal = commands.RemoveServer(0)
    assert site.refusal(removal) == "conflict"
    site.do(commands.ClosePowerOrder(0, site.state.servers[0].power_orders[0]))
    assert site.refusal(removal) is None


def silence_racks(site: Driver, *racks: int) -> None:
    rack_of = site.state.ledger.cluster.rack_of
    site.do(commands.Detached(0, tuple(n for n, its in enumerate(rack_of) if its in racks)))


def test_a_server_that_is_off_is_under_no_limit_and_counts_against_none(site: Driver) -> None:
    site.do(commands.Drain(0, "fans"))
    silence_racks(site, 0, 1)
    assert not order(site, 0, at_once=1, an_hour=1, ground="off")
    assert not site.state.ledger.power_offs
    site.do(commands.Restored(int(site.now_s)))
    assert "since the restore" in order(site, 0, ground="off")


def wide_job(racks: int = 4) -> tuple[Driver, str]:
    site = Driver(Cluster.regular(racks, 3))
    spec = JobSpec(("train",), 24 * racks, stoppable=True)
    return site, site.run(spec, *range(3 * racks))


def stall(site: Driver, job: str, *servers: int) -> None:
    for server in servers:
        site.say(server, job, stalled_s=40.0)


def test_a_rack_is_switched_off_once_its_job_has_stalled_everywhere_else() -> None:
    site, job = wide_job()
    silence_racks(site, 0)
    stall(site, job, *range(3, 11))
    assert "not known to have stalled" in order(site, 0, ground="stalled")
    stall(site, job, 11)
    assert not order(site, 0, an_hour=1, ground="stalled")
    site.fence(0)
    site.say(11, job)  # it is being ended
    assert not order(site, 1, replica=1, an_hour=1, ground="stalled")
    assert len(site.state.ledger.power_offs) == 1


@pytest.mark.parametrize("but", ["it saves", "a rank is done", "three racks", "it is alone"])
def test_stalls_are_no_ground_if_work_may_go_on_or_much_is_silent(but: str) -> None:
    site, job = wide_job()
    if but == "it is alone":
        site = Driver(Cluster.regular(4, 3))
        job = site.submit(JobSpec(("train",), 4))
        site.place(job, 0, slots=(0, 1, 2, 3))
        site.say(0, job, stalled_s=40.0)
    else:
        stall(site, job, *range(3, 12))
    if but == "it saves":
        site.do(commands.Requeue(job, "alice"))
    if but == "a rank is done":
        site.report(11, job, OK)
    silence_racks(site, *range(3 if but == "three racks" else 1))
    assert order(site, 0, ground="stalled")


def rack_order(site: Driver, *numbers: int, is_off: bool) -> str:
    silences = tuple(silence_of(site.state, number) for number in numbers)
    result = site.do(commands.OrderRackOff(silences, 0, 2, 6, is_off))
    return result.message if isinstance(result, Problem) else ""


def test_a_live_feed_is_cut_only_where_the_servers_own_commands_fail() -> None:
    site, job = wide_job()
    silence_racks(site, 0)
    stall(site, job, *range(3, 12))
    for number in range(3):
        assert "has not failed" in rack_order(site, 0, 1, 2, is_off=False)
        since_s = site.state.servers[number].silent_since_s
        site.do(commands.PowerOffFailed(number, since_s, "no answer"))
    assert not rack_order(site, 0, 1, 2, is_off=False)


def test_a_feeds_order_holds_every_server_of_its_rack_and_those_added_later(site: Driver) -> None:
    site.do(commands.Detached(0, (0,)))
    assert "just been heard" in rack_order(site, 0, 1, is_off=True)
    assert "just changed" in rack_order(site, 0, is_off=True)
    silence_racks(site, 0)
    assert not rack_order(site, 0, 1, is_off=True) and not order(site, 0, ground="off")
    site.do(commands.ClosePowerOrder(0, site.state.servers[0].power_orders[-1]))
    site.do(commands.AddServer(NewServer("late", rack=0)))
    for number in 0, 1, 4:
        site.report(number)
    assert [server.usable for server in site.state.servers] == [False, False, True, True, False]


def test_a_job_that_may_be_loading_its_checkpoint_has_not_stalled() -> None:
    site = Driver()
    job = site.run(JobSpec(("train",), 32, restarts=1), *range(4))
    site.say(0, job, looped=True)
    for server in range(4):
        site.report(server, job, Exit("exited", 1))
    site.wait(60)
    site.place(job, *range(4))
    for server in range(4):
        site.say(server, job)
    stall(site, job, *range(4))
    silence_racks(site, 0)
    assert "not known to have stalled" in order(site, 0, ground="stalled")
    wait(site, hangs.LOADING_S)
    assert not order(site, 0, ground="stalled")


def test_a_whole_rack_is_reclaimed_from_a_dead_replica_at_once(site: Driver) -> None:
    silence_racks(site, 0)
    assert not rack_order(site, 0, 1, is_off=True)
    site.do(commands.AbandonPowerOrder(1, site.state.servers[1].power_orders[0]))
    owners = [[each.replica for each in server.power_orders] for server in site.state.servers]
    assert owners == [[DEAD_REPLICA], [DEAD_REPLICA], [], []]


def test_a_cancellation_is_no_ground_to_switch_a_drained_server_off():
    site = Driver()
    job = site.run(JobSpec(("train",), 16), 0, 1)
    site.do(commands.Drain(0, "firmware"))
    site.do(commands.Detached(0, (0,)))
    site.do(commands.Cancel(job, "ann"))
    site.report(1, job, OK)
    site.wait(11)
    assert "drained" in order(site, 0, ground="stalled")
