"""Schedules for the history of finished jobs."""

from functools import partial
from itertools import product

from hocket.model.api import FINISHED
from hocket.model.spec import new_key
from tests.faults.load import Job
from tests.faults.node import RECENT_S
from tests.faults.rig import expect
from tests.faults.saboteur import Amnesia
from tests.faults.schedules.operators import back_up, cancel_held, restores
from tests.faults.schedules.scene import BRIEF, TIMEOUTS_S, Scene


def lost_copies(scene: Scene, how: Amnesia) -> None:
    """A and B store jobs that C misses. B's disk is lost. Then A's is, once all are whole again."""
    rig, faults = scene.rig, scene.faults
    a, b, c = scene.draws.sample(rig.replicas, 3)
    for replica in a, b:
        faults.remember_disk(rig.lab.replicas[replica])
    faults.kill_replica(c, "scheduler")
    jobs = _in_the_history(scene)
    for replica in b, a:
        faults.cut_power(replicas=[replica])
        faults.swap_disks([rig.lab.replicas[replica]], how)
        faults.restart(rig.lab.replicas[replica], rig.lab.replicas[c])
        ask_everywhere(scene, jobs)
        expect("a whole cluster", lambda: not rig.ailing())


def from_a_backup(scene: Scene) -> None:
    """Every disk is lost, so only the backup has the jobs."""
    rig, faults = scene.rig, scene.faults
    jobs = _in_the_history(scene)
    with faults.window("forgettable"):
        back_up(scene)
        faults.cut_power(replicas=rig.replicas)
        faults.swap_disks(rig.lab.replicas, "empty disk")
        faults.restart(*rig.lab.replicas)
        expect("a restore", partial(restores, scene))
    ask_everywhere(scene, jobs)
    scene.wait(TIMEOUTS_S)
    cancel_held(scene)


def _in_the_history(scene: Scene) -> list[Job]:
    jobs = [scene.submit(BRIEF, key) for key in ("", "", f"undated-{new_key()}")]
    for job in jobs:
        expect("a job to finish", partial(_has_finished, scene, job))
    scene.wait(RECENT_S + 4)
    return jobs


def _has_finished(scene: Scene, job: Job) -> bool:
    """After an earlier schedule's restore, a job with an undated key is held."""
    if (seen := scene.load.look(job)) and seen.state == "held":
        scene.rig.clients.release(job.key, job.job)
    return bool(seen and seen.state in FINISHED)


def ask_everywhere(scene: Scene, jobs: list[Job]) -> None:
    """A lost job fails the run here, since P1 is waived after a restore, and a miss is retried."""

    def is_found(job: Job, replica: int) -> bool:
        call = scene.rig.clients.status(job.key, job.job, replica)
        assert call.code != "not_found", f"replica {replica} has lost job {job.job}"
        return bool(call.seen)

    def is_acknowledged(job: Job, replica: int) -> bool:
        return scene.load.submit(BRIEF, job.key, replica).outcome == "done"

    for job, replica in product(jobs, scene.rig.replicas):
        expect("a job from the history", partial(is_found, job, replica))
        expect("a key from the history", partial(is_acknowledged, job, replica))
