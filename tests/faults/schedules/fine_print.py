"""Schedules for what docs/promises.md promises beside P1 to P13."""

from contextlib import suppress
from functools import partial
from itertools import permutations, product

import psutil

from hocket.model import api, routes
from hocket.model.spec import new_key
from hocket.site.config import ReplicaAddress
from tests.faults.network import both_ways
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, TIMEOUTS_S, Scene

SHORT_HISTORY_S = 8.0  # for the cluster on which keys are to expire
NOTICING_S = 3.0  # by when replicas know that they are parted
TIDYING_S = 4.0  # by when the members have given up the space that they can
SLOW_READ_S = 2.5
PEER_PORT = ReplicaAddress("any").peer_port


def live_fence(scene: Scene) -> None:
    """A live server is fenced through every replica, and again where its own cannot be reached."""
    rig = scene.rig
    leader, servers = rig.leader(), expect("the servers", rig.clients.operator.servers)
    if all(one.replica in (None, f"replica-{leader}") for one in servers):
        leader = rig.others(leader)[0]
        hand_over = partial(rig.clients.operator.call, routes.HANDOVER, api.Handover(str(leader)))
        expect("a handover", lambda: hand_over() and rig.leader() == leader)
    followers = rig.others(leader)
    held = [(one.server, n) for one in servers for n in followers if one.replica == f"replica-{n}"]
    if not held:
        raise Missed("an agent on a follower")
    server, holder = scene.draws.choice(held)
    for replica in rig.replicas:
        rig.challenger.fence(replica, server)
    asked = next(follower for follower in followers if follower != holder)
    scene.faults.part(both_ways([asked], [holder]), [PEER_PORT])
    rig.challenger.fence(asked, server)
    scene.wait(NOTICING_S)
    rig.challenger.fence(asked, server)


def expired_keys(scene: Scene) -> None:
    """Forgotten jobs' keys come again: at once, and after a blackout with the clocks set back."""
    rig, faults = scene.rig, scene.faults
    jobs = [scene.submit(BRIEF, key) for key in (new_key(), f"undated-{new_key()}")]
    for job in jobs:
        scene.starts(job.key)

    def is_forgotten(key: str, job: str) -> bool:
        return rig.clients.status(key, job).code == "not_found"

    def is_judged(replica: int, key: str) -> bool:
        challenge = rig.challenger.submit_again(replica, rig.clients.submission(key, BRIEF))
        return challenge.code not in ("unavailable", "unknown")

    def send_all_again() -> None:
        for replica, job in product(rig.replicas, jobs):
            expect("a verdict on a key", partial(is_judged, replica, job.key))

    for job in jobs:
        expect("a job to be forgotten", partial(is_forgotten, job.key, job.job))
    send_all_again()
    faults.cut_power(replicas=rig.replicas)
    for node in rig.lab.replicas:
        faults.step_clock(node, -600)
    faults.restart(*rig.lab.replicas)
    send_all_again()


def slow_read_lost_write(scene: Scene) -> None:
    """A change waits long for its read, since the store stands still, and then finds no leader."""
    rig, faults = scene.rig, scene.faults
    faults.part(list(permutations(rig.replicas, 2)), [PEER_PORT])
    for replica in rig.replicas:
        faults.pause_replica(replica, "member")
    changes = [scene.helpers.submit(rig.challenger.change, replica) for replica in rig.replicas]
    scene.wait(SLOW_READ_S)
    for replica in rig.replicas:
        faults.resume_member(replica)
    if "unknown" not in [change.result().code for change in changes]:
        raise Missed("a change that is read and never written")


def lost_proxy(scene: Scene) -> None:
    """One of every replica's proxies hangs, until it is replaced. Then the other dies."""
    rig, faults = scene.rig, scene.faults

    def are_replaced(old: list[psutil.Process]) -> bool:
        pools = list(map(faults.proxies, rig.replicas))
        return all(len(pool) > 1 and set(pool).isdisjoint(old) for pool in pools)

    scene.run(RESIDENT_GANG)
    for strike in faults.pause_proxy, faults.kill_proxy:
        expect("several proxies", partial(are_replaced, []))
        struck = [faults.proxies(replica)[0] for replica in rig.replicas]
        for replica in rig.replicas:
            strike(replica)
        scene.carry_on()
        expect("new proxies", partial(are_replaced, struck))


def reads_when_full(scene: Scene) -> None:
    """The store is full even after it has been tidied, and a replica must start from it."""
    rig, faults = scene.rig, scene.faults
    leader = rig.leader()

    def takes_a_job() -> bool:
        return scene.load.submit(BRIEF).outcome == "done"

    def stays_full() -> bool:
        faults.fill_store()
        scene.wait(TIDYING_S)
        return not takes_a_job()

    expect("a store that stays full", stays_full, within_s=60)
    faults.kill_replica(leader, "scheduler")
    faults.restart(rig.lab.replicas[leader])
    with suppress(Missed):  # the checker says so, if it never answers
        no_answers = "unavailable", "unknown"  # the second is the dying process's last connection
        expect("an answer", lambda: rig.challenger.change(leader).code not in no_answers)
    with faults.window("full store"):
        scene.wait(TIMEOUTS_S)
        if takes_a_job():
            raise Missed("a store that stays full")
