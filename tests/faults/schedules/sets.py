"""Schedules in which sets start, and lose servers, while leaders and agents die."""

from msgspec.structs import replace

from hocket.model.messages import Desired
from tests.faults.history import part_of
from tests.faults.load import Job
from tests.faults.records import Order, Started
from tests.faults.rig import Missed, expect
from tests.faults.schedules.hangs import HABIT_S
from tests.faults.schedules.mayhem import mayhem
from tests.faults.schedules.scene import RESIDENT, URGENT, Scene
from tests.faults.schedules.sizes import _change_leader
from tests.faults.tap import Passage

SHORT_SET = Order(life_s=2.0, servers=2, priority=URGENT, parts=3)
RESIDENT_SET = replace(RESIDENT, servers=2, parts=3, restarts=1)


def unready_part(scene: Scene) -> None:
    """One server of the last part never hears of its task. The leader dies meanwhile."""
    key, victims = scene.load.new_key(), list[int]()

    def is_for_the_victim(passage: Passage) -> bool:
        launches = passage.message.launches if isinstance(passage.message, Desired) else ()
        if not victims and any(launch.key == part_of(key, 2) for launch in launches):
            victims.append(passage.server)
            scene.faults.note("partition", servers=victims)
        return passage.server in victims

    scene.rig.tap.holds.append(is_for_the_victim)
    job = scene.submit(replace(SHORT_SET, fail_apart=scene.draws.random() < 0.5), key)
    expect("an order to stand by", lambda: victims)
    _change_leader(scene)
    if min(start.attempt for start in _all_after(scene, job, [0] * 3)) == 1:
        raise Missed("the set to be withdrawn")


def lost_part(scene: Scene, fail_apart: bool) -> None:
    job = scene.submit(replace(RESIDENT_SET, fail_apart=fail_apart))
    starts = _all_after(scene, job, [0] * 3)
    victim = scene.draws.choice(starts)
    scene.wait(HABIT_S)
    scene.faults.cut_power([victim.server])
    scene.faults.fence(victim.server)
    _change_leader(scene)
    ended = {it.key: it.attempt for it in starts if not fail_apart or it.key == victim.key}
    _all_after(scene, job, [ended.get(part_of(job.key, n), 0) for n in range(3)])
    scene.cancel(job)


def sets_and_random(scene: Scene) -> None:
    """Sets are placed, begin and end while any faults strike."""

    def submit_some() -> None:
        for _ in range(6):
            draws = scene.draws
            order = replace(SHORT_SET, parts=draws.choice([2, 3]), servers=draws.choice([1, 2]))
            order = replace(order, fail_apart=draws.random() < 0.5, restarts=draws.choice([0, 1]))
            scene.load.submit(replace(order, failures=int(draws.random() < 0.3)))
            scene.wait(0.0, 2.0)

    submitting = scene.helpers.submit(submit_some)
    mayhem(scene)
    submitting.result()


def _all_after(scene: Scene, job: Job, attempts: list[int]) -> list[Started]:
    """The processes of each part's attempts after those."""

    def whole() -> list[Started]:
        least = {part_of(job.key, index): attempt for index, attempt in enumerate(attempts)}
        later = [each for each in scene.starts(job.key) if each.attempt > least[each.key]]
        return later if len(later) >= len(attempts) * job.order.servers else []

    return expect("every part to start", whole)
