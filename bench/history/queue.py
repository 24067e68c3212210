"""One user submits a sweep of batch scripts, with 100 variables. It is backed up, and cancelled."""

import asyncio
import resource
import secrets
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from bench.scale.replicas import Replicas
from bench.scale.rig import PATIENCE_S, in_bulk, say
from bench.scale.users import Users
from hocket.lab.reaper import Reaper
from hocket.model import api, routes
from hocket.model.cluster import Cluster
from hocket.model.job_control import Cancellation
from hocket.scheduler.backup import back_up
from hocket.site.create import create_site, local_replicas
from hocket.slurm.batch import batch_job
from hocket.store.operator import operate

CLUSTER = Cluster.regular(4, 25)
USER = "alice"
SCRIPT = """#!/bin/bash
#SBATCH --job-name=sweep --nodes=2 --gpus-per-node=8 --ntasks-per-node=8
#SBATCH --time=4:00:00 --output=logs/%x-%j.out
{setup}
srun python train.py "$@"
""".format(setup="\n".join(f"export SETTING_{n}=/shared/projects/vision/{n}" for n in range(50)))


async def queue(folder: Path, reaper: Reaper, count: int) -> dict[str, float]:
    site = create_site(folder, CLUSTER, local_replicas(3), users=[USER])
    (replicas := Replicas(site, range(3), folder, reaper)).start()
    (script := folder / "train.sh").write_text(SCRIPT)
    login = {f"VARIABLE_{number}": secrets.token_hex(40) for number in range(100)}
    spec = replace(batch_job(script, CLUSTER.pools), login_env=login)
    shells = [Users(site, first_replica=replica) for replica in range(3)]

    async def view() -> api.ClusterView:
        return (await shells[0].call(routes.CLUSTER)).result

    async def first_view() -> api.ClusterView:
        """The store's first start may outlast a call."""
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with suppress(RuntimeError):
                    return await view()

    epoch, began_s, before_s = (await first_view()).epoch, time.time(), replicas.cpu_s()
    calls = await in_bulk(
        lambda n: shells[n % 3].submit(USER, replace(spec, command=("train.sh", f"--seed={n}"))),
        range(count),
        at_once=24,
    )
    jobs = [call.result.job for call in calls]
    figures: dict[str, float] = {
        "queued_scripts": (await view()).jobs["queued"],
        "submitted_per_s": round(count / (time.time() - began_s)),
        "replica_us_a_script": round((sum(replicas.cpu_s()) - sum(before_s)) / 3 / count * 1e6),
    }
    say(str(figures))
    began_s, before_cpu_s = time.time(), _own_cpu_s()
    async with operate(site) as operator:
        await back_up(operator, folder / "backup")
    figures["backup_s"] = round(time.time() - began_s, 1)
    figures["backup_cpu_s"] = round(_own_cpu_s() - before_cpu_s, 1)
    replicas.note_memory()
    figures |= {f"{name}_mib": mib for name, mib in replicas.peak_mib.items()}
    say(str(figures))

    cancelled = jobs[: count // 3]
    calls = await in_bulk(
        lambda job: shells[int(job) % 3].call(routes.CANCEL, USER, Cancellation(), job), cancelled
    )
    assert all(call.result.state == "cancelled" for call in calls)
    await asyncio.sleep(3)
    for job in cancelled[:: max(1, len(cancelled) // 100)]:
        found = (await shells[int(job) % 3].call(routes.STATUS, USER, job=job)).result
        assert found.state == "cancelled" and found.spec.batch == spec.batch
    last = await view()
    assert last.jobs["cancelled"] == len(cancelled)
    for shell in shells:
        shell.close()
    return figures | {"elections": last.epoch - epoch}


def _own_cpu_s() -> float:
    """With that of the children that have ended."""
    whos = resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN
    return sum(sum(resource.getrusage(who)[:2]) for who in whos)
