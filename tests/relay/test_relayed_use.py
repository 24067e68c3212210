"""Reports of use pass through a relay."""

from msgspec.structs import replace

from hocket.model.messages import TaskStatus, Uses
from hocket.model.spec import JobSpec
from hocket.model.use import TaskUse, UseReport
from tests.relay.test_relaying import in_a_scene


@in_a_scene
async def test_every_replica_learns_each_jobs_latest_verdict(scene):
    jobs = [scene.site.run(JobSpec(("true",), 8), server) for server in range(2)]
    scene.changed()
    await scene.wait(1)
    for host, job, verdicts in zip(scene.hosts, jobs, [(0, 8), (8, 0)], strict=False):
        host.say(replace(host.status, tasks=(TaskStatus(job, 1),)))
        for unused in verdicts:
            host.say(Uses((UseReport(job, 1, TaskUse(unused)),)))
    await scene.wait(1)
    assert [home.uses.idle for home in scene.homes] == [{jobs[0]: 8}] * 2
    scene.homes[0].link.close()
    await scene.wait(10)
    assert scene.homes[1].uses.idle == {jobs[0]: 8}
