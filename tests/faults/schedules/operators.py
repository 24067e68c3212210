"""What operators do, rightly and wrongly."""

import shutil
import subprocess
import sys
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path

from hocket.model import api, routes
from hocket.model.errors import HocketError
from hocket.model.messages import RELEASED_ATTEMPTS
from hocket.scheduler import backup
from hocket.site.authority import issue
from hocket.site.config import load_site
from hocket.site.create import export_site
from hocket.site.identity import Identity
from hocket.store.operator import Operator
from tests.faults import network
from tests.faults.history import read_starts
from tests.faults.load import Job
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import BRIEF, RESIDENT, RESIDENT_GANG, TIMEOUTS_S, Scene


def rolling_restart(scene: Scene) -> None:
    """Each replica in turn is asked to stop and is started again, and then all the agents."""
    rig, faults = scene.rig, scene.faults
    scene.run(RESIDENT_GANG)
    for nodes in *([replica] for replica in rig.lab.replicas), rig.lab.agents:
        faults.stop(nodes)
        faults.restart(*nodes)
        expect("a whole cluster", lambda: not rig.ailing())


def wrong_fence(scene: Scene) -> None:
    """A server is fenced while it is only cut off. Its job is said to be lost, and runs on."""
    job, (started,) = scene.run(RESIDENT)
    scene.faults.hold(lambda _: True, [started.server])
    scene.carry_on()
    scene.faults.fence(started.server)
    scene.until(job, "failed")
    scene.faults.release()
    scene.refill(started.server, started.slots[0])


def restore(scene: Scene) -> None:
    """A backup is taken with jobs waiting and running, and restored once they have run."""
    scene.run(RESIDENT_GANG)
    scene.flood(life_s=4.0)
    with scene.faults.window("forgettable"):
        back_up(scene)
        forgotten = scene.submit(BRIEF)
        scene.until_finished(forgotten)
        scene.wait(8)
        restore_backup(scene)
    _go_on_from_the_past(scene, forgotten.key)


def restore_twice(scene: Scene) -> None:
    """Held jobs are released and run. Half the agents restart, and a second restore finds them."""
    rig, faults = scene.rig, scene.faults

    def release(job: Job) -> bool:
        return rig.clients.release(job.key, job.job).outcome == "done"

    def has_run(job: Job) -> bool:
        return any(start.attempt > RELEASED_ATTEMPTS for start in read_starts(rig.records, job.key))

    def end_of(job: Job) -> api.JobState:
        """A release is good for one run, so an eviction holds a borrower again."""
        seen = scene.until(job, *api.FINISHED, *(["held"] if job.order.borrow else []))
        return seen.state

    scene.flood(life_s=4.0)
    with faults.window("forgettable"):
        with faults.window("forgettable"):  # a miss below leaves the outer one unrecorded
            back_up(scene)
            restore_backup(scene)
        held = {job.job for job in expect("a job that is held", lambda: _held_from_backup(scene))}
        jobs = [job for job in list(scene.load.jobs.values()) if job.job in held][:8]
        for job in jobs:
            expect("a release", partial(release, job))
        ends = {job.job: end_of(job) for job in jobs}
        if not has_run(jobs[0]):
            raise Missed("a released job that runs")
        faults.stop(rig.lab.agents[::2])
        faults.restart(*rig.lab.agents)
        restore_backup(scene)
    expect("a whole cluster", lambda: not rig.ailing())
    for job in jobs:
        scene.until(job, ends[job.job] if has_run(job) else "held")
        release(job)
    _go_on_from_the_past(scene, jobs[0].key)


def back_up(scene: Scene) -> None:
    scene.operate(lambda operator: backup.back_up(operator, scene.rig.records / "backup"))


def restore_backup(scene: Scene) -> None:
    scene.faults.note("old disk", replicas=scene.rig.replicas, detail="a restore")
    scene.operate(
        lambda operator: backup.restore(operator, scene.rig.records / "backup", frozenset())
    )
    _learn_of_restore(scene)


def restores(scene: Scene) -> bool:
    try:
        restore_backup(scene)
    except HocketError:  # a replica is still starting
        return False
    return True


def _learn_of_restore(scene: Scene) -> None:
    """The jobs that the load submits until then are held or refused, for their keys."""

    def later() -> int:
        restored_s = scene.rig.clients.operator.cluster().restored_s
        return restored_s if restored_s > (scene.load.restored_s or 0) else 0

    scene.load.restored_s = expect("a leader that knows of the restore", later)


def recover(scene: Scene, behind: bool) -> None:
    """After a blackout one replica stays off, and the operator goes on without it.

    If the others are `behind`, only its disk has the last jobs. The healing brings it back.
    """
    rig, faults = scene.rig, scene.faults
    gone, survivor, *rest = scene.draws.sample(rig.replicas, len(rig.replicas))

    async def order(operator: Operator) -> None:
        await operator.recover(await operator.absent())

    scene.run(RESIDENT_GANG)
    scene.flood(life_s=4.0)
    with faults.window("forgettable"):
        scene.wait(1)  # a member may lag a little even before it is cut off
        if behind:
            faults.isolate(survivor)
        scene.starts((last := scene.submit(BRIEF)).key)
        scene.flood()
        faults.cut_power(replicas=rig.replicas)
    rig.network.heal()
    if behind:
        faults.swap_disks([rig.lab.replicas[replica] for replica in rest], "empty disk")
    faults.restart(*(rig.lab.replicas[replica] for replica in rig.others(gone)))
    with faults.window("no quorum"):
        scene.wait(TIMEOUTS_S)
    try:
        scene.operate(order, survivor)
    except HocketError as error:
        raise Missed(f"a recovery, since {error}") from None
    _learn_of_restore(scene)
    _go_on_from_the_past(scene, last.key)


def _go_on_from_the_past(scene: Scene, key: str) -> None:
    """The key of a job that has run is sent again, and the jobs that are held are cancelled."""
    expect("a job that is held", lambda: _held_from_backup(scene))
    scene.load.submit(BRIEF, key)
    scene.wait(8)
    cancel_held(scene)


def cancel_held(scene: Scene) -> None:
    for held in expect("the jobs that are held", lambda: [_held(scene)])[0]:
        expect("a cancellation", partial(scene.rig.clients.operator.cancel, held.job))
    expect("machines that are trusted", partial(_trusts_machines, scene))


def _trusts_machines(scene: Scene) -> bool:
    """As the runbook says, if most replicas have lost their data folders."""
    operator = scene.rig.clients.operator
    if "trust-machines" in (awaited := operator.cluster().unheard_server):
        operator.call(routes.TRUST_MACHINES, api.Input())
    return not awaited


def _held(scene: Scene) -> list[api.JobSummary]:
    return scene.rig.clients.operator.jobs(api.JobQuery(state="held", limit=1000)).jobs


def _held_from_backup(scene: Scene) -> list[api.JobSummary]:
    """And not just for their keys. The numbers of later jobs begin at the time of the restore."""
    first_new = 1000 * (scene.load.restored_s or 0)
    return [job for job in _held(scene) if int(job.job.partition("_")[0]) < first_new]


def twin(scene: Scene) -> None:
    """The leader's number has been moved, and its old machine is started again."""
    rig, site = scene.rig, scene.rig.lab.site
    me = Identity.replica(scene.draws.choice(rig.replicas))
    folder = Path(tempfile.mkdtemp(dir=rig.records.parent))
    shutil.copytree(site.folder / "authority", folder / "authority")
    old = export_site(site, me, folder)
    hosts = network.host_of(me.number), network.gateway_of(me.number)
    old.site_file.write_text(old.site_file.read_text().replace(*hosts))
    issue(load_site(folder), [me])
    issue(site, [me])
    scene.faults.stop([moved := rig.lab.replicas[me.number]])
    scene.faults.restart(moved)
    expect("a whole cluster", lambda: not rig.ailing())
    hand_over = partial(rig.clients.operator.call, routes.HANDOVER, api.Handover(me.name))
    expect("a handover", lambda: hand_over() and rig.leader() == me.number)
    scene.faults.note("twin", replicas=[me.number])
    command = [
        sys.executable,
        "-m",
        "hocket",
        "scheduler",
        f"--site={folder}",
        f"--data={folder}/d",
    ]
    with (
        (folder / "log").open("w") as log,
        subprocess.Popen(command, stderr=log, start_new_session=True) as left,  # as any node is
    ):
        with scene.faults.window("no election"):
            scene.carry_on()
        with suppress(subprocess.TimeoutExpired):
            left.wait(TIMEOUTS_S)
        left.terminate()
    if "has moved to" not in (folder / "log").read_text():
        raise Missed("an old machine that says why it stays out")
