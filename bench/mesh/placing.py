"""What remembering a recipe's matrix gains, for a job whose heavy groups are not adjacent.

It has eight servers in two racks, and its heavy groups are node ranks 0 and 4, 1 and 5, and so on.
In the order of `best-fit`, they all span the racks. Hocket has to learn better from the first run.
With nothing in its way, each job sends for about 45% of a step.
"""

from statistics import fmean

from bench.mesh.jobs import WARM_UP_STEPS, submit, tap_gloo, unseen_lab
from bench.torch import steps_ms
from hocket.model.planning import Policy

SERVERS = 8
JOBS = {
    "hsdp": "hsdp --heavy=2 --strided --width=256",
    "pipeline": "pipeline --heavy=2 --strided --width=416 --compute-ms=240",
}


def run(policy: Policy, seed: int, steps: int, tapped: bool = False) -> dict[str, float]:
    """The mean step of each job's first and second run. A `tapped` job has no line added."""
    figures = {}
    with unseen_lab(2, SERVERS // 2, policy) as (_, client):
        if tapped:
            tap_gloo(client, holding=False)
        for name, options in JOBS.items():
            for which in ("first", "second"):
                length = f"--steps={WARM_UP_STEPS + steps} --seed={seed}" + " --unmodified" * tapped
                job = submit(client, SERVERS, f"{options} {length}")
                status = client.wait(job)
                its_steps_ms = steps_ms(client, job, may_have_succeeded=True)
                order = " ".join(str(task.server) for task in status.tasks)
                print(f"{policy}: the {which} {name} job ran on servers {order}", flush=True)
                figures[f"{name}_{which}_ms"] = fmean(its_steps_ms[WARM_UP_STEPS:])
    return figures
