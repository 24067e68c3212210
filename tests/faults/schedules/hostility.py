"""What one hostile user tries to do to the others."""

import re
from contextlib import closing
from functools import partial
from http.client import HTTPSConnection

from msgspec.structs import replace

from hocket.client import Client
from hocket.model import api
from hocket.model.errors import HocketError
from hocket.scheduler.core.jobs.admission import ACTIVE_BYTES
from hocket.scheduler.history.keeper import RECENT_BYTES
from hocket.site.config import ReplicaAddress, Site
from hocket.site.tls import client_context
from tests.faults import hostile
from tests.faults.challenges import INTRUDER
from tests.faults.rig import expect
from tests.faults.schedules.histories import ask_everywhere
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, TIMEOUTS_S, Scene

LONG_QUEUE = 15_000
BULKY_JOBS = 2_500  # 150 MB
FILLING_S = 180.0
SHARE_BYTES = ACTIVE_BYTES / 2
FILLING_QUEUE_S = 600.0 * SHARE_BYTES / 150e6  # the same pace, however much room there is


def flood(scene: Scene) -> None:
    """Every route is flooded from thousands of connections. Then the leader dies as well."""
    rig = scene.rig
    scene.run(RESIDENT_GANG)
    with scene.faults.window("one leader"):
        scene.faults.attack("flood")
        expect("the flooder to be turned away", rig.challenger.is_limited)
        scene.carry_on()
    leader = rig.leader()
    with scene.faults.window("failover"):
        scene.faults.kill_replica(leader, "scheduler")
    scene.submit(BRIEF)


def flood_of_whys(scene: Scene) -> None:
    """The planner is asked without pause why a job waits in a long queue."""
    with scene.faults.window("one leader"):
        scene.faults.attack("queue and ask why")
        expect("a long queue", lambda: scene.rig.view().jobs["queued"] > LONG_QUEUE, FILLING_S)
        for _ in range(3):
            scene.carry_on()


def worst_queue(scene: Scene) -> None:
    """One user's whole share of the queue holds jobs that are slow to read. The leader dies."""
    site, operator = scene.rig.lab.site, scene.rig.clients.operator
    ended = hostile.own_job(site, "long-log")
    expect("a job to depend on", lambda: operator.status(ended).state == "succeeded")
    scene.faults.attack("fill queue", ended)

    def is_full() -> bool:
        scene.wait(2)
        try:
            with Client.for_site(site.folder, INTRUDER, 1.0) as client:
                client.submit(replace(hostile.SPECS["stuck"], name="x" * 256, mesh="dp=auto"))
        except HocketError as error:
            return "as many jobs waiting" in str(error)
        return False

    expect("a full share of the queue", is_full, FILLING_QUEUE_S)
    print(f"{expect('a count', scene.rig.view).jobs['queued']} jobs wait", flush=True)
    leader = scene.rig.leader()
    with scene.faults.window("failover"):
        scene.faults.kill_replica(leader, "scheduler")
    scene.successor(leader)
    with scene.faults.window("one leader"):
        scene.carry_on()


def fence_behind_logs(scene: Scene) -> None:
    """A live server is fenced through every replica, while a log on it is read 180 at a time."""
    rig, operator = scene.rig, scene.rig.clients.operator
    job = hostile.own_job(rig.lab.site, "long-log")
    expect("a long log", lambda: operator.status(job).state == "succeeded")
    (task,) = expect("its server", lambda: operator.status(job).tasks)
    scene.faults.attack("read logs", job)
    scene.wait(TIMEOUTS_S)
    for replica in [*rig.replicas] * 5:
        rig.challenger.fence(replica, task.server)


def flush_history(scene: Scene) -> None:
    """Bulky jobs are submitted and cancelled by the thousand, and must move to the history."""
    operator = scene.rig.clients.operator
    scene.until_finished(bystander := scene.submit(BRIEF))
    marker = hostile.own_job(scene.rig.lab.site, "long-log")
    expect("the marker to finish", lambda: operator.status(marker).state == "succeeded")
    enough = operator.cluster().jobs.get("cancelled", 0) + BULKY_JOBS
    scene.faults.attack("fill history")
    expect("a flood", lambda: operator.cluster().jobs.get("cancelled", 0) > enough, FILLING_S)
    earlier = api.JobQuery(user=INTRUDER, state="finished", before=str(int(marker) + 1))
    expect("the marker still to be listed", lambda: operator.jobs(earlier).jobs[0].job == marker)
    flood = partial(operator.all_jobs, api.JobQuery(user=INTRUDER, state="cancelled", limit=1000))
    expect(
        "the flood to be listed",
        lambda: sum(int(each.job) > int(marker) for each in flood()) > BULKY_JOBS,
    )
    for replica in scene.rig.lab.site.replicas:
        expect("the flood to leave memory", partial(_holds_little, scene.rig.lab.site, replica))
    ask_everywhere(scene, [bystander])


def _holds_little(site: Site, replica: ReplicaAddress) -> bool:
    tls = client_context(site, site.person())
    with closing(HTTPSConnection(replica.host, replica.api_port, context=tls)) as connection:
        connection.request("GET", "/metrics")
        found = re.search(b"\nhocket_finished_bytes (.+)", connection.getresponse().read())
    return bool(found and float(found[1]) < 2 * RECENT_BYTES)


def mistyped_tenant(scene: Scene) -> None:
    """A tenant that has a quota is mistyped at every replica, before and after a failover."""

    def is_judged(replica: int) -> bool:
        code = scene.rig.challenger.mistype(replica, hostile.TENANT).code
        return code not in ("unavailable", "unknown", "retry_later")

    for replica in scene.rig.replicas:
        expect("a verdict on the tenant", partial(is_judged, replica))
    expect("a verdict from the next leader", partial(is_judged, scene.depose()))
