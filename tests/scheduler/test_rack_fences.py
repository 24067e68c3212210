"""Dead racks in the simulation of replicas."""

from collections import Counter
from contextlib import closing
from functools import partial

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.agents.power_inquiries import PowerInquiries
from hocket.scheduler.core.servers import power_orders
from hocket.scheduler.core.servers.survey import Survey
from hocket.scheduler.core.state import commands
from hocket.site.power import Power
from tests.scheduler.simulation.hosts import LOOPS
from tests.scheduler.simulation.racks import RackWorld, simulate_racks
from tests.scheduler.test_simulation import propose


def test_promises_hold_while_racks_die_and_leaders_change():
    """Seeds are run until both have happened, since any change deals each seed anew."""
    counts, wanted = Counter(), {"racks switched off", "leaders lost while they fenced"}
    for seed in range(60):
        counts += simulate_racks(seed).counts
        if seed >= 2 and wanted <= counts.keys():
            break
    assert wanted <= counts.keys()


def attempts_after(*fault, **scene):
    return minute_after(*fault, {"when_stalled": True}, **scene).truth.jobs["1"].attempt


def minute_after(
    how, with_controllers, settings, lies=False, drained=False, depose=False, servers=6, then=None
):
    """A job on three racks loses the one where it has fewest, and a minute passes."""
    with closing(RackWorld(0, **settings)) as world:
        world.lies, timeline, truth = lies, world.timeline, world.checks.truth
        for host in world.hosts:
            host.boot()
        timeline.run_until(5.0)
        submit = commands.Submit(
            "alice", "k", JobSpec(("sleep", "999"), 8 * servers, LOOPS, restarts=1)
        )
        world.network.nodes[0].deliver(0.0, partial(propose, submit))
        timeline.run_until(10.0)
        own = truth.jobs["1"].placement.servers
        first = min(own, key=lambda number: number ^ 1 in own)
        if drained:
            world.network.nodes[0].deliver(0.0, partial(propose, commands.Drain(first, "fans")))
        world.strike_rack(world.cluster.rack_of[first], how, with_controllers, for_s=1000)
        if then:
            world.network.nodes[0].deliver(0.0, partial(propose, then))
        if depose:
            timeline.run_until(25.0)
            world.network.nodes[truth.ledger.leader].crash()
        timeline.run_until(70.0)
        return world.checks


@pytest.mark.parametrize("with_controllers", [False, True])
@pytest.mark.parametrize("and_so", [{}, {"drained": True}, {"then": commands.Cancel("1", "alice")}])
def test_a_rack_that_is_on_and_only_cut_off_is_not_switched_off(with_controllers, and_so):
    """Its job stalls on the other servers, or is ended there."""
    asked = minute_after("leaf", with_controllers, {"when_stalled": True}, **and_so).counts
    by_default = minute_after("leaf", with_controllers, {}, **and_so).counts
    power_offs = {"racks switched off", "servers switched off"}
    assert power_offs & asked.keys() and not power_offs & by_default.keys()


@pytest.mark.parametrize("with_controllers", [False, True])
def test_a_rack_without_power_needs_no_person_and_no_setting(with_controllers):
    assert minute_after("power", with_controllers, {}).truth.jobs["1"].attempt == 2


@pytest.mark.parametrize("how", ["power", "leaf"])
@pytest.mark.parametrize("with_controllers", [False, True])
@pytest.mark.parametrize("and_so", [{}, {"drained": True, "depose": True}])
def test_a_dead_rack_needs_no_person(how, with_controllers, and_so):
    assert attempts_after(how, with_controllers, **and_so) == 2


@pytest.mark.parametrize("lies", [False, True])
@pytest.mark.parametrize("with_controllers", [False, True])
def test_a_rack_whose_jobs_train_on_is_left_alone(lies, with_controllers):
    assert attempts_after("agents", with_controllers, lies=lies) == 1


def believe_any_status(patch):
    async def check(*unused):
        pass

    patch.setattr(PowerInquiries, "check_sees_power", check)
    attempts_after("agents", False, lies=True)


def take_silence_for_a_stall(patch):
    patch.setattr(Survey, "_has_stalled_elsewhere", lambda survey, job: True)
    attempts_after("agents", False)


def order_only_for_busy_servers(patch):
    honest = power_orders._open

    def open_some(state, numbers, order):
        honest(state, [number for number in numbers if state.servers[number].tasks], order)

    patch.setattr(power_orders, "_open", open_some)
    attempts_after("power", True, servers=5)


def fence_without_switching(patch):
    async def switch_off(*unused):
        pass

    patch.setattr(Power, "switch_off", switch_off)
    attempts_after("leaf", True)


@pytest.mark.parametrize(
    "plant",
    [
        believe_any_status,
        take_silence_for_a_stall,
        order_only_for_busy_servers,
        fence_without_switching,
    ],
)
def test_a_wrong_fence_is_caught(plant, monkeypatch):
    with pytest.raises(AssertionError, match=r"wrong fence|P[37]"):
        plant(monkeypatch)
