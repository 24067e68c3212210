"""One cluster under load, put through a list of schedules. `launch` runs it in a sandbox."""

import os
import random
import subprocess
import sys
import time
import traceback
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from hocket.lab.lab import READY_TIMEOUT_S, lab_cluster
from tests import raised_entries
from tests.faults import hostile
from tests.faults.clients import PYTHON_PATH
from tests.faults.disks import Disk, LossyDisk
from tests.faults.health import await_recovery
from tests.faults.load import Load
from tests.faults.node import HISTORY_VARIABLE, PROXIES_VARIABLE
from tests.faults.records import SLOTS, Episode
from tests.faults.rig import Broken, Missed, Rig, expect
from tests.faults.saboteur import Saboteur
from tests.faults.schedules import FAILING, SCHEDULES
from tests.faults.schedules.scene import BRIEF, UNTIL_CANCELLED_S, Scene
from tests.faults.shared_load import SharedLoad, with_two_pools

SERVERS_A_RACK = 2
RANDOM = ["random", "random", "minority"]
TRIES = 3  # at a schedule whose situation does not arise; every try is judged

OWN_USERS = "--user", "--map-root-user"  # with these, no loop device can be mounted
# Its own users, network, mounts and process ids. When its first process ends, all of it is gone.
SANDBOX = [
    *("unshare", *OWN_USERS, "--net", "--mount"),
    *("--pid", "--fork", "--mount-proc", "--kill-child"),
    *("sh", "-ec", 'mount -t tmpfs run /run; mount -t tmpfs shm /dev/shm; "$@"', "sandbox"),
]


class Campaign(Struct, frozen=True):
    schedules: Sequence[str]
    seed: int
    random_for_s: float = 0.0  # after those, random ones until it has run this long
    replicas: int = 3
    relays: int = 0  # what they carry does not pass the tap
    servers: int = 22
    fleet: int = 0  # further servers, whose agents schedule 16 brings
    jobs_per_s: float = 9.0
    gangs: int = 6
    bug: str = "none"  # or several, with commas between
    history_s: float | None = None  # how long finished jobs are remembered; none: as in production
    cgroups: bool = False  # for its jobs, which needs root
    two_proxies: bool = False  # in each replica, however few the servers
    fence_after_s: float | None = None  # of silence; none: there is no power command
    feeds: bool = True  # the power command can also switch off whole racks
    trust_disks: bool = False
    loses_writes: bool = False  # that were not synced, in a power cut; it needs root
    sharing: bool = (
        False  # it has two pools and fair share, and arrays, holds and steps in its load
    )


def launch(campaign: Campaign, folder: Path) -> subprocess.Popen[bytes]:
    """Starts a campaign. Its records go to `folder/records`, its logs to `folder/site/nodes`."""
    folder.mkdir(parents=True)
    command = [sys.executable, "-m", __name__, str(folder), msgspec.json.encode(campaign).decode()]
    sandbox = [word for word in SANDBOX if not (campaign.loses_writes and word in OWN_USERS)]
    with (folder / "log").open("wb") as log:
        return subprocess.Popen(
            [*sandbox, "env", f"PYTHONPATH={PYTHON_PATH}", *command], stdout=log, stderr=log
        )


def _run(campaign: Campaign, folder: Path) -> None:
    end_s = time.monotonic() + campaign.random_for_s
    racks = (campaign.servers + campaign.fleet) // SERVERS_A_RACK
    cluster = lab_cluster(racks, SERVERS_A_RACK, accelerators_per_server=SLOTS)
    cluster = with_two_pools(cluster) if campaign.sharing else cluster
    rig = Rig(
        folder,
        cluster,
        campaign.replicas,
        campaign.servers,
        campaign.bug,
        campaign.fence_after_s,
        LossyDisk if campaign.loses_writes else Disk,
        campaign.relays,
        campaign.feeds,
    )
    if campaign.trust_disks:
        site_file = rig.lab.site.site_file
        site_file.write_text(f"trust_disks = true\n{site_file.read_text()}")
    for replica in rig.lab.replicas:
        if campaign.history_s:
            replica.environment[HISTORY_VARIABLE] = str(campaign.history_s)
        if campaign.two_proxies:
            replica.environment[PROXIES_VARIABLE] = str(cluster.servers)
    for agent in rig.lab.agents if campaign.cgroups else ():
        agent.command.append("--cgroups")
    kind = SharedLoad if campaign.sharing else Load
    load = kind(rig.clients, campaign.seed, campaign.jobs_per_s, campaign.gangs)
    scene = Scene(rig, load, Saboteur(rig), random.Random(campaign.seed))
    scene.faults.restart(*rig.lab.nodes)
    expect("the cluster to come up", lambda: not rig.ailing(), READY_TIMEOUT_S)
    expect("the planner to load", lambda: scene.until_finished(scene.submit(BRIEF)))
    for node in rig.lab.nodes:
        scene.faults.remember_disk(node)
    expect(
        "a quota", lambda: rig.settings.set_quota(hostile.TENANT, hostile.QUOTA).outcome == "done"
    )
    hostile.start(rig.lab.site, "pester")
    load.start()
    rig.challenger.start(load.latest_job)
    whole = True
    for name in campaign.schedules:
        for _ in range(TRIES if whole else 0):
            whole = not (episode := _play(scene, name)).ailing
            if not (episode.missed and whole):
                break
    while whole and time.monotonic() < end_s:
        whole = not _play(scene, scene.draws.choice(RANDOM)).ailing
    ending = load.end()
    with suppress(Missed):  # the checker names the jobs
        expect("the site's command to hear of every job", rig.has_told_all)
    rig.journal.append(ending)
    assert not (raised := raised_entries.in_logs_of(rig.lab)), raised[0]
    if attacks := hostile.crashed():
        raise RuntimeError(f"the hostile user crashed in: {', '.join(attacks)}")


def _play(scene: Scene, name: str) -> Episode:
    rig, began_s, missed, broken = scene.rig, time.monotonic(), "", ""
    try:
        (SCHEDULES | FAILING)[name](scene)
    except Missed as error:
        missed = str(error)
    except Broken as error:
        broken = str(error)
    crashed = scene.faults.heal(began_s)
    healed_s = time.monotonic()

    def look() -> str:
        scene.faults.restart(*(rig.lab.agents[n] for n in rig.power.switched_off(began_s)))
        return rig.ailing()

    ailing = await_recovery(look) or broken
    episode = Episode(name, began_s, healed_s, time.monotonic(), ailing, crashed, missed)
    with suppress(Missed):  # the checkers say so, if nothing runs
        for job in list(scene.load.unfinished.values()):
            if job.order.life_s == UNTIL_CANCELLED_S:
                scene.cancel(job)
        scene.starts(scene.submit(BRIEF).key)
    scene.faults.write_down()
    rig.journal.append(episode)
    print(episode, flush=True)
    return episode


if __name__ == "__main__":
    # Linux may share the processors by session, and every node, shim and job has its own. In one
    # session all the rigs would get one job's share, and their taps would cut off the agents.
    os.setsid()
    try:
        _run(msgspec.json.decode(sys.argv[2], type=Campaign), Path(sys.argv[1]))
    except BaseException:
        traceback.print_exc()
        os._exit(1)  # without waiting for the load's threads
