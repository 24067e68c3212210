"""Schedules in which drains, quotas and revocations must outlast faults."""

from collections.abc import Callable
from functools import partial
from typing import Literal

from msgspec.structs import replace

from hocket.model import api, routes
from hocket.model.spec import new_key
from tests.faults.network import both_ways
from tests.faults.records import Order, Setting
from tests.faults.rig import Missed, expect
from tests.faults.schedules.fine_print import NOTICING_S, PEER_PORT
from tests.faults.schedules.scene import RESIDENT_GANG, TIMEOUTS_S, URGENT, Scene

DRAINED = 6
QUOTA = 5
TENANT_JOBS = 3 * QUOTA


def drains(scene: Scene) -> None:
    """Servers are drained as the leader dies, and undrained as the next does. Work is waiting."""
    servers = _some_servers(scene, DRAINED)
    try:
        set_as_the_leader_dies(scene, [partial(drain, scene, one, True) for one in servers])
        scene.faults.kill_agent(servers[0])
        restart_everything(scene, scene.flood)
    finally:
        set_as_the_leader_dies(scene, [partial(drain, scene, one, False) for one in servers])
    restart_everything(scene, partial(scene.refill, servers[1], 0))


def quotas(scene: Scene) -> None:
    """A tenant always wants more than its quota, while leaders and planners come and go."""
    tenant = _new_tenant()
    want_more = partial(_want_more, scene, tenant)
    for quota in QUOTA, QUOTA - 2:
        set_as_the_leader_dies(scene, [partial(_set_quota, scene, tenant, quota)])
        want_more()
        scene.faults.kill_planner(scene.rig.leader())
        restart_everything(scene, want_more)


def lingering_tasks(scene: Scene) -> None:
    """A gang fills a quota and ends in part: one task is done early, or one server is cut off."""
    for uneven in True, False:
        tenant = _new_tenant()
        _set_quota(scene, tenant, scene.rig.view().accelerators)  # so that it exists
        job, starts = scene.run(replace(RESIDENT_GANG, tenant=tenant, uneven=uneven))
        _set_quota(scene, tenant, sum(len(start.slots) for start in starts))
        if not uneven:
            scene.faults.hold(lambda _: True, [starts[0].server])
            scene.cancel(job)
        scene.submit(replace(RESIDENT_GANG, tenant=tenant, life_s=2.0))  # P1: it runs in the end
        scene.wait(TIMEOUTS_S)


def late_change(scene: Scene, delay: Literal["replica", "link"]) -> None:
    """A change's first try is held up. Its retry is confirmed, then its opposite, and it goes on.

    It waits in a follower that is paused, or on the way from the follower to the leader.
    """
    rig, faults, tenant = scene.rig, scene.faults, _new_tenant()
    (server,), follower = _some_servers(scene, 1), rig.replicas[-1]
    expect("a handover", partial(rig.clients.operator.call, routes.HANDOVER, api.Handover("0")))
    if delay == "replica":
        faults.pause_replica(follower, "scheduler")
    else:
        faults.part(both_ways([follower], [0]), [PEER_PORT])
    try:
        _all_at_once(
            scene,
            partial(drain, scene, server, False, follower),
            partial(_set_quota, scene, tenant, TENANT_JOBS, follower),
        )
        drain(scene, server, True, first=0)
        _set_quota(scene, tenant, QUOTA, first=0)
        rig.network.heal()
        faults.resume(rig.lab.replicas[follower])
        scene.wait(NOTICING_S)
        _look(scene)
        _want_more(scene, tenant)
        scene.flood()
    finally:
        drain(scene, server, False)


def revoked_agent(scene: Scene) -> None:
    """An agent is revoked while it is connected, and let in again only with new credentials."""
    rig, faults = scene.rig, scene.faults
    (server,) = _some_servers(scene, 1)
    faults.note("partition", servers=[server], detail="revoked")
    rig.settings.revoke(server, True)
    try:
        scene.carry_on()
        scene.depose()
        faults.kill_agent(server)
        restart_everything(scene, scene.flood)
        scene.wait(TIMEOUTS_S)
    finally:
        rig.settings.revoke(server, False)
        rig.tap.renew_credentials()


def _some_servers(scene: Scene, count: int) -> list[int]:
    """Not the first, which the challenges keep undraining."""
    return scene.draws.sample(scene.rig.servers[1:], count)


def _new_tenant() -> str:
    return f"tenant-{new_key()[-6:]}"


def _want_more(scene: Scene, tenant: str) -> None:
    order = Order(life_s=1.0, priority=URGENT, tenant=tenant)
    first, *_ = scene.helpers.map(scene.submit, [order] * TENANT_JOBS)
    scene.starts(first.key)


def drain(scene: Scene, server: int, drained: bool, first: int | None = None) -> None:
    confirmed(scene.rig.settings.drain(server, drained, first))


def _set_quota(scene: Scene, tenant: str, accelerators: int, first: int | None = None) -> None:
    confirmed(scene.rig.settings.set_quota(tenant, accelerators, first))


def confirmed(change: Setting) -> None:
    if change.outcome != "done":
        raise Missed("a change that is confirmed")


def _all_at_once(scene: Scene, *acts: Callable[[], object]) -> None:
    list(scene.helpers.map(lambda act: act(), acts))


def set_as_the_leader_dies(scene: Scene, changes: list[Callable[[], object]]) -> None:
    leader = scene.rig.leader()
    _all_at_once(scene, partial(scene.faults.kill_replica, leader, "scheduler"), *changes)
    _look(scene)
    scene.faults.restart(scene.rig.lab.replicas[leader])


def restart_everything(scene: Scene, press: Callable[[], object]) -> None:
    """The replicas lose their power, with demand before and after. What is dead is started."""
    rig = scene.rig
    press()
    scene.faults.cut_power(replicas=rig.replicas)
    scene.faults.restart(*rig.lab.nodes)
    _look(scene)
    press()


def _look(scene: Scene) -> None:
    for replica in scene.rig.replicas:
        expect("the settings", partial(scene.rig.settings.look, replica))
