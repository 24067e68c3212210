"""The number of flows reaches a real srun's step on all servers, and nothing else."""

from msgspec.structs import replace

from hocket.lab.lab import Lab, lab_cluster
from hocket.model.spec import to_spec
from hocket.slurm.batch import job_fields, options_of
from tests.waiting import eventually

SCRIPT = """#!/bin/bash
#SBATCH --nodes=2 --gpus-per-node=8 --ntasks-per-node=1 --output=out
{own}
srun printenv NCCL_IB_QPS_PER_CONNECTION
srun --export=NONE sh -c 'printenv NCCL_SOCKET_NTHREADS || echo none'
srun --nodes=1 sh -c 'printenv NCCL_IB_QPS_PER_CONNECTION || echo none'
printenv NCCL_IB_QPS_PER_CONNECTION || echo none
"""


def test_steps_get_the_planner_s_number_unless_the_script_has_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = replace(lab_cluster(2, 1, spines=2), most_flows_per_pair=8)
    cases = {
        "": ("8 8 8 8 none none", "Hocket gave it 8 flows"),
        "export NCCL_IB_QPS_PER_CONNECTION=3": ("3 3 none none 3 3", "assumed to give it 3 flows"),
    }
    lab = Lab(cluster, tmp_path / "site", policy="best-fit", loopback=True, replicas=1)
    with lab, lab.client() as client:
        for own, (output, why) in cases.items():
            script = SCRIPT.format(own=own) + "touch done$SLURM_JOB_ID; sleep 600\n"
            fields = job_fields(script, ["job.sh"], options_of(script, {}), client.cluster().pools)
            job = client.submit(to_spec(fields)).job
            eventually((tmp_path / f"done{job}").exists)
            assert (tmp_path / "out").read_text().split() == output.split()
            assert why in str(client.why(job))
            client.cancel(job)
