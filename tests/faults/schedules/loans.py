"""Schedules in which borrowers are evicted for an owner, and something fails meanwhile.

The owner may use only the servers of two borrowers of its own tenant, whose quota has room for one
such job. A second owner waits for that quota, and a third borrower for the limit on borrowing.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

from msgspec.structs import replace

from tests.faults.load import Job
from tests.faults.records import SLOTS, Order
from tests.faults.rig import expect
from tests.faults.schedules import operators
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, Scene
from tests.faults.schedules.settings import _new_tenant, _set_quota, confirmed

BORROWER = replace(RESIDENT_GANG, borrow=True, stoppable=True, save_s=3.0, names_checkpoint=True)
GANG_SLOTS = BORROWER.servers * SLOTS


class Eviction(NamedTuple):
    owners: list[Job]
    borrower: Job
    attempt: int  # that is being evicted
    server: int  # one of that attempt's


def in_time(scene: Scene) -> None:
    """With no fault, from borrowers that ignore their signal."""
    with _lending(scene, replace(BORROWER, deaf=True, orphan=True)) as (borrowers, order):
        with scene.faults.window("eviction"):
            eviction = _evict(scene, borrowers, order, owners=1)
        _await_all(scene, eviction)


def while_evicting(scene: Scene, strike: Callable[[Scene, int], object]) -> None:
    """The queue overflows too, so that a slot which is freed too soon is taken."""
    with _lending(scene) as (borrowers, order):
        eviction = _evict(scene, borrowers, order)
        strike(scene, eviction.server)
        scene.flood()
        _await_all(scene, eviction)


def silent_borrower(scene: Scene) -> None:
    """One of its agents stays paused until the owner has run elsewhere."""
    with _lending(scene) as (borrowers, order):
        eviction = _evict(scene, borrowers, order, owners=1)
        scene.faults.pause_agent(eviction.server)
        scene.until(eviction.owners[0], "succeeded")
        scene.faults.resume(scene.rig.lab.agents[eviction.server])
        _await_all(scene, eviction)


def restored(scene: Scene) -> None:
    """The backup has the owner waiting and the borrower saving. Both have since gone on."""
    with _lending(scene) as (borrowers, order), scene.faults.window("forgettable"):
        owner = _evict(scene, borrowers, replace(order, life_s=12.0)).owners[0]
        operators.back_up(scene)
        scene.starts(owner.key, order.servers)
        operators.restore_backup(scene)
    scene.flood()
    scene.until(owner, "succeeded")
    operators.cancel_held(scene)


def forgotten(scene: Scene) -> None:
    """The backup lacks the borrowers. One is evicted after the restore, and is released."""
    with ExitStack() as window:

        def back_up() -> None:
            window.enter_context(scene.faults.window("forgettable"))
            operators.back_up(scene)

        with _lending(scene, first=back_up) as (borrowers, order):
            operators.restore_backup(scene)
            window.close()
            for job in borrowers:
                scene.until(job, "running")
            eviction = _evict(scene, borrowers, order, owners=1)
            scene.until(eviction.borrower, "held")
            scene.release(eviction.borrower)
            _await_all(scene, eviction)
    for job in borrowers:
        scene.cancel(job)
    operators.cancel_held(scene)


@contextmanager
def _lending(
    scene: Scene, borrower: Order = BORROWER, first: Callable[[], None] = lambda: None
) -> Iterator[tuple[list[Job], Order]]:
    """Two borrowers that run, and the order for an owner that needs the servers of one."""
    _set_quota(scene, tenant := _new_tenant(), GANG_SLOTS)
    confirmed(scene.rig.settings.set_borrow_limit(tenant, 2 * GANG_SLOTS))
    with scene.load.without_gangs():
        expect("the load's gangs to end", lambda: not scene.load.steady_gangs())
        first()
        borrowers = [scene.run(replace(borrower, tenant=tenant))[0] for _ in range(2)]
        scene.submit(replace(borrower, tenant=tenant, life_s=0.5, priority=0))
        lent = {server for job in borrowers for server in scene.until(job, "running").servers}
        others = tuple(server for server in scene.rig.servers if server not in lent)
        yield borrowers, replace(BRIEF, servers=borrower.servers, tenant=tenant, exclude=others)


def _evict(scene: Scene, borrowers: list[Job], order: Order, owners: int = 2) -> Eviction:
    status, jobs = scene.rig.clients.operator.status, [scene.submit(order) for _ in range(owners)]
    evicted = expect("an eviction", lambda: status(jobs[0].job).evicts)
    borrower = expect("one of ours", lambda: [it for it in borrowers if it.job in evicted], 0)[0]
    seen = scene.until(borrower, "stopping")
    return Eviction(jobs, borrower, seen.attempt, max(seen.servers))


def _await_all(scene: Scene, eviction: Eviction) -> None:
    def runs_again() -> bool:
        return any(it.attempt > eviction.attempt for it in scene.starts(eviction.borrower.key))

    for owner in eviction.owners:
        scene.until_finished(owner)
    expect("the borrower to run again", runs_again)
