"""Schedules in which a server's agent, or the machine under it, changes while jobs come and go."""

import signal
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from msgspec.structs import replace

from hocket.model.api import ServerView
from hocket.model.spec import new_key
from tests.faults.load import Job
from tests.faults.records import Order
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import BRIEF, RESIDENT, RESIDENT_GANG, Scene, launch_in
from tests.faults.tap import Passage

WITH_FULL_SHM = [
    *("unshare", "--mount", "sh", "-c"),
    *('mount -t tmpfs -o size=4k shm /dev/shm && echo >/dev/shm/junk && exec "$@"', "agent"),
]


def agent_restarts(scene: Scene) -> None:
    """Every agent stops in good order, and later crashes, in a flood and with a launch unheard."""
    rig, faults = scene.rig, scene.faults
    for order, crash in (BRIEF, False), (BRIEF, True), (replace(RESIDENT_GANG, life_s=2.0), False):
        job, _ = _submit_unheard(scene, order)
        flood = scene.helpers.submit(scene.flood, 0.3)
        scene.wait(0.2, 0.6)
        if crash:
            for server in rig.servers:
                faults.kill_agent(server)
        else:
            faults.stop(rig.lab.agents)
        rig.tap.lose_held()
        faults.release()
        faults.restart(*rig.lab.agents)
        flood.result()
        scene.until_finished(job)


def changed_credentials(scene: Scene) -> None:
    """An agent returns to its job with another ca.pem and an empty disk."""
    job, (started,) = scene.run(replace(RESIDENT, restarts=1))
    agent, ca_file = scene.rig.lab.agents[started.server], scene.rig.lab.site.ca_file
    scene.faults.kill_agent(started.server)
    with ca_file.open("a") as file:
        file.write("\n")
    scene.faults.swap_disks([agent], "empty disk")
    scene.faults.restart(agent)
    expect("the agent to be back", lambda: not scene.rig.ailing())
    scene.flood()
    scene.cancel(job)
    scene.refill(started.server, started.slots[0])


def changed_data_folder(scene: Scene) -> None:
    """An agent is started on another data folder, and so does not know the job that runs there."""
    _, (started,) = scene.run(replace(RESIDENT, restarts=1))
    other = scene.rig.lab.agents[started.server].data.with_name("other-data")
    with _restarted(scene, started.server, options=[f"--data={other}"]):
        expect("the server to say why", lambda: "--data" in _view(scene, started.server).reason)
        scene.flood()
        scene.carry_on()


def forged_tags(scene: Scene) -> None:
    """A job sheds its tag and leaves an orphan. Its shim dies, and once its agent as well."""
    for agent_too in False, True:
        job, (started,) = scene.run(replace(RESIDENT, orphan=True, unmarked=True, restarts=1))
        agent = scene.rig.lab.agents[started.server]
        if agent_too:
            scene.faults.kill_agent(started.server)
            scene.faults.swap_disks([agent], "empty disk")
        scene.faults.signal_job(started, signal.SIGKILL, shim=True)
        scene.faults.restart(agent)
        scene.starts(job.key, at_least=2)
        scene.cancel(job)
        scene.refill(started.server, started.slots[0])


def full_shm(scene: Scene) -> None:
    """A server's /dev/shm fills with a launch on its way. That job must run elsewhere."""
    job, server = _submit_unheard(scene, BRIEF)
    scene.faults.note("full disk", servers=[server], detail="/dev/shm")
    with _restarted(scene, server, prefix=WITH_FULL_SHM):
        scene.rig.tap.lose_held()
        scene.faults.release()
        expect("the server to be unready", lambda: _view(scene, server).state == "unready")
        scene.until_finished(scene.submit(replace(RESIDENT_GANG, life_s=1.0)))
        if server in scene.until_finished(job).servers:
            raise Missed("the job to run elsewhere")


def _submit_unheard(scene: Scene, order: Order) -> tuple[Job, int]:
    """A job, and the server from which the order to start its first task is held back."""
    key = new_key()

    def starts_it(passage: Passage) -> bool:
        return (launch := launch_in(passage.message, key)) is not None and launch.node_rank == 0

    scene.faults.hold(starts_it)
    job = scene.submit(order, key)
    return job, scene.held("the order to start", starts_it).server


@contextmanager
def _restarted(
    scene: Scene, server: int, prefix: Sequence[str] = (), options: Sequence[str] = ()
) -> Iterator[None]:
    """Afterwards the agent is dead, and the healing starts it as it was."""
    agent = scene.rig.lab.agents[server]
    usual, agent.command = agent.command, [*prefix, *agent.command, *options]
    scene.faults.kill_agent(server)
    scene.faults.restart(agent)
    try:
        yield
    finally:
        agent.command = usual
        scene.faults.kill_agent(server)


def _view(scene: Scene, server: int) -> ServerView:
    return scene.rig.clients.operator.servers()[server]
