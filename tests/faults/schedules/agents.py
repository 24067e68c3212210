"""Schedules that strike servers and their agents."""

import signal
import time

from msgspec.structs import replace

from hocket.model.messages import Desired, Status
from hocket.model.spec import new_key
from tests.faults.history import read_starts
from tests.faults.load import Job
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import BRIEF, RESIDENT, RESIDENT_GANG, Scene, launch_in
from tests.faults.tap import Passage
from tests.faults.tripwires import Point

BEYOND_EVERY_LEASE_S = 20.0  # the longest that the scheduler waits for anything is 15 s


def crash_while_starting(scene: Scene) -> None:
    """4. An agent dies before recording, before spawning and after. It gets the order again."""
    points: list[Point] = ["before recording", "before spawning", "after spawning"]
    for point in points:
        key = new_key()
        victim = scene.faults.trip(point, key, signal.SIGKILL)
        job = scene.submit(replace(BRIEF, life_s=2.0, restarts=scene.draws.randrange(2)), key)
        agent = victim()
        scene.faults.restart(agent)
        scene.faults.replay(scene.sent(scene.rig.lab.agents.index(agent), key)[0])
        scene.until_finished(job)


def lost_report(scene: Scene) -> None:
    """5. A job ends unreported. Its agent is wiped, with or without a reboot, and told again."""
    faults = scene.faults
    for reboot in False, True:
        server, *others = scene.draws.sample(scene.rig.servers, len(scene.rig.servers))
        job = scene.submit(replace(BRIEF, life_s=2.5, exclude=tuple(others), hold=True))

        def reports_its_end(passage: Passage, job_id: str = job.job) -> bool:
            tasks = passage.message.tasks if isinstance(passage.message, Status) else ()
            return any(task.job == job_id and task.exit for task in tasks)

        agent = scene.rig.lab.agents[server]
        faults.hold(reports_its_end, [server])
        scene.release(job)  # only now, or it might end before the tap watches for that
        scene.held("the report of a job's end", reports_its_end)
        if reboot:
            faults.cut_power([server])
        else:
            faults.kill_agent(server)
        faults.swap_disks([agent], "empty disk")
        scene.rig.tap.lose_held()
        faults.release()
        faults.restart(agent)
        faults.replay(scene.sent(server, job.key)[0])
        scene.until_finished(job)


def old_agent_disk(scene: Scene) -> None:
    """6. An agent returns to its jobs with an old disk and no quorum, and hears only old orders."""
    rig, faults = scene.rig, scene.faults
    job, seen = scene.timed_gang()
    server, agent = seen.servers[0], rig.lab.agents[seen.servers[0]]
    faults.remember_disk(agent)
    scene.depose()
    old = _plans_so_far(scene, job.key, server)
    faults.replay(old[0])
    faults.kill_agent(server)
    faults.swap_disks([agent], "old disk")
    for replica in rig.replicas:
        faults.isolate(replica)
    faults.restart(agent)
    with faults.window("no quorum"):
        faults.replay(*old)
        scene.wait(2)


def reordered_plans(scene: Scene) -> None:
    """9. Old plans come out of order and twice, before and after their agent restarts."""
    job, seen = scene.timed_gang()
    server = scene.draws.choice(seen.servers)
    old = _plans_so_far(scene, job.key, server)
    scene.faults.replay(*reversed(old), old[0])
    scene.faults.kill_agent(server)
    scene.faults.restart(scene.rig.lab.agents[server])
    scene.faults.replay(old[-1], old[0])
    incarnation = old[-1].incarnation
    expect("a registration", lambda: scene.rig.tap.sent[server][-1].incarnation != incarnation)
    scene.faults.replay(*scene.draws.sample(old, len(old)))


def _plans_so_far(scene: Scene, key: str, server: int) -> list[Desired]:
    """Switches a timed job off and on, and returns the orders for its last three versions."""

    def by_version() -> dict[int, Desired]:
        launches = ((launch_in(one, key), one) for one in scene.sent(server, key))
        return {launch.version: one for launch, one in launches if launch}

    before = len(by_version())
    for on in False, True:
        scene.switch(scene.load.jobs[key], on)
        scene.wait(0.5)
    expect("a new version of a plan", lambda: len(by_version()) > before)
    return list(by_version().values())[-3:]


def silent_host(scene: Scene) -> None:
    """7. Servers are cut off for longer than any timeout, while the queue overflows."""
    _, (alone,) = scene.run(replace(RESIDENT, restarts=1))
    _, gang = scene.run(RESIDENT_GANG)
    silent = {alone.server, gang[0].server}
    scene.faults.hold(lambda _: True, silent)
    end_s, servers = time.monotonic() + BEYOND_EVERY_LEASE_S, scene.rig.clients.operator.servers
    expect("silence", lambda: all(servers()[server].state == "silent" for server in silent))
    scene.flood(life_s=3.0)
    expect("a queue", lambda: scene.rig.view().jobs.get("queued"))
    scene.carry_on()
    time.sleep(max(0, end_s - time.monotonic()))


def cancel_before_start(scene: Scene) -> None:
    """10. The cancellation overtakes the start. Both come again when the slot has a new job."""
    key = new_key()

    def starts_it(passage: Passage) -> bool:
        launch = launch_in(passage.message, key)
        return launch is not None and not launch.stop

    scene.faults.hold(starts_it)
    job = scene.submit(RESIDENT, key)
    server = scene.held("the order to start", starts_it).server
    scene.cancel(job)
    scene.until(job, "cancelled")
    start, stop = scene.sent(server, key)[0], scene.sent(server, key)[-1]
    launch = launch_in(start, key)
    assert launch
    scene.refill(server, launch.slots[0])
    scene.faults.release()
    scene.faults.replay(start, stop, start)


def paused_and_orphaned(scene: Scene) -> None:
    """11. A job with an orphan is paused, and so is its shim. It is cancelled and replaced."""
    for shim_too in False, True:
        job, (started,) = scene.run(replace(RESIDENT, orphan=True))
        scene.faults.signal_job(started, signal.SIGSTOP)
        if shim_too:
            scene.faults.signal_job(started, signal.SIGSTOP, shim=True)
        scene.cancel(job)
        scene.refill(started.server, started.slots[0])
        scene.until(job, "cancelled")


def half_a_gang(scene: Scene) -> None:
    """12. Some tasks start. Then the leader dies, and so does the server of the last."""
    job, server = _start_all_but_one(scene, restarts=scene.draws.randrange(2))
    scene.faults.cut_power([server])
    scene.depose()
    scene.faults.release()
    if scene.draws.random() < 0.5:
        scene.faults.fence(server)
    else:
        scene.faults.restart(scene.rig.lab.agents[server])
    scene.until_finished(job)


def gang_on_standby(scene: Scene) -> None:
    """A gang's last server never says that it is ready: it is cut off, rebooted or fenced."""
    rig, faults = scene.rig, scene.faults
    for how in "cut off", "rebooted", "fenced":
        key = new_key()

        def asks_the_last(passage: Passage, key: str = key) -> bool:
            launches = passage.message.launches if isinstance(passage.message, Desired) else ()
            return any((it.key, it.attempt, it.node_rank) == (key, 1, 2) for it in launches)

        faults.hold(asks_the_last)
        job = scene.submit(replace(RESIDENT_GANG, life_s=1.0), key)
        server, _, _, order = scene.held("the standby order for the last task", asks_the_last)
        assert isinstance(order, Desired)
        scene.depose()
        if how != "cut off":
            faults.cut_power([server])
        if how == "fenced":
            faults.fence(server)
        elif how == "rebooted":
            faults.release()
            faults.restart(rig.lab.agents[server])
        else:
            scene.wait(BEYOND_EVERY_LEASE_S)
        if any(started.attempt == 1 for started in scene.starts(key, RESIDENT_GANG.servers)):
            raise Missed("an attempt that is withdrawn")
        faults.release()
        faults.restart(*rig.lab.nodes)
        faults.replay(order)
        scene.until_finished(job)


def gang_waits(scene: Scene) -> None:
    """A gang has started in part, and its last agent is away for longer than any timeout."""
    job, server = _start_all_but_one(scene, restarts=0)
    expect("silence", lambda: scene.rig.clients.operator.servers()[server].state == "silent")
    scene.wait(BEYOND_EVERY_LEASE_S)
    scene.faults.kill_agent(server)
    scene.faults.release()
    scene.faults.restart(scene.rig.lab.agents[server])
    scene.until_finished(job)


def outage_while_starting(scene: Scene) -> None:
    """A gang's last server is silent for a few seconds before and after a long outage."""
    rig, faults = scene.rig, scene.faults
    job, server = _start_all_but_one(scene, restarts=0)
    expect("silence", lambda: rig.clients.operator.servers()[server].state == "silent")
    scene.wait(1.5)
    followers = rig.others(rig.leader())
    for replica in rig.replicas:
        faults.pause_replica(replica, "machine" if replica in followers else "member")
    scene.wait(BEYOND_EVERY_LEASE_S)
    for replica in rig.replicas:
        faults.resume_member(replica)
    scene.wait(1.5)  # so that the same replica still leads
    for replica in followers:
        faults.resume(rig.lab.replicas[replica])
    scene.wait(1.5)
    faults.release()
    scene.until_finished(job)


def _start_all_but_one(scene: Scene, restarts: int) -> tuple[Job, int]:
    """A gang, and the server whose order to start is held back.

    The other tasks have begun once their agents say so, and can then never be run again. Their
    shims start no process until the last one is there.
    """
    key = new_key()
    begun: set[tuple[str, int]] = set()

    def starts_the_last(passage: Passage) -> bool:
        if isinstance(status := passage.message, Status):
            begun.update((one.job, passage.server) for one in status.tasks if one.attempt == 1)
        launch = launch_in(passage.message, key)
        return launch is not None and (launch.attempt, launch.node_rank) == (1, 2)

    scene.faults.hold(starts_the_last)
    job = scene.submit(replace(RESIDENT_GANG, life_s=4.0, restarts=restarts), key)
    server = scene.held("the order for the last task", starts_the_last).server

    def servers_begun() -> set[int]:
        return {number for name, number in begun.copy() if name == job.job}

    expect("two tasks to begin", lambda: len(servers_begun()) >= 2)
    if server in servers_begun() or len(read_starts(scene.rig.records, key)) > 2:
        raise Missed("half a gang")
    return job, server
