"""A job has its submitter's environment and folder, and no secret is shown or outlasts it."""

import os
import sys
from pathlib import Path

import pytest

from hocket.client import Client, JobSpec
from hocket.client.logins import login_variables
from hocket.lab.lab import Lab
from tests.slurm.test_scripts import output, printed, shell, submit
from tests.waiting import DEADLINE_S, eventually

SECRET = "hf_never-to-be-shown"


def test_the_python_client_sends_its_folder_and_environment(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("NCCL_DEBUG", "INFO")
    Path("train.py").write_text(
        "import os, sys; open('model', 'w').write(sys.prefix + os.environ['NCCL_DEBUG'])"
    )
    job = client.submit(JobSpec(("python", "train.py"))).job
    assert client.wait(job, DEADLINE_S).state == "succeeded"
    assert Path("model").read_text() == f"{sys.prefix}INFO"


def test_a_program_that_only_the_agent_s_path_has_is_found(client: Client) -> None:
    job = client.submit(JobSpec(("hocket-emulate", "--help"), login_env={"PATH": "/nowhere"})).job
    assert client.wait(job, DEADLINE_S).state == "succeeded"


def test_a_shell_has_the_environment(client: Client) -> None:
    assert printed("NCCL_DEBUG=INFO hocket shell -- printenv NCCL_DEBUG </dev/null") == "INFO"


@pytest.mark.parametrize("what", ["sh job", "-e TOKEN sh job", "job.sbatch", "--array 1 sh job"])
def test_a_secret_reaches_the_job_but_neither_the_api_nor_an_agent_s_disk(
    lab: Lab, client: Client, what: str
) -> None:
    for name in "job", "job.sbatch":
        Path(name).write_text("echo $TOKEN >new; mv new got; sleep 600")
    job = printed(f"TOKEN={SECRET} hocket submit {what}")
    eventually(Path("got").exists)
    assert Path("got").read_text().strip() == SECRET
    assert SECRET not in printed(f"hocket status --json {job}; hocket jobs --json")
    records = list(lab.folder.glob("**/held/*"))
    assert records and not any(SECRET in record.read_text() for record in records)


def test_a_finished_job_s_key_still_tells_its_named_variables_from_others(client: Client) -> None:
    line = "hocket submit --key named -e SEED true"
    client.wait(job := printed(f"SEED=1 {line}"), DEADLINE_S)
    assert printed(f"SEED=1 BUILD_NUMBER=2 {line}") == job
    assert "which differs" in shell(f"SEED=2 {line}").stderr


def test_a_job_gets_no_rank_device_or_rendezvous_from_the_job_that_submits_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    of_the_job = {"HOCKET_JOB", "RANK", "LOCAL_RANK", "WORLD_SIZE", "MASTER_ADDR", "SLURM_PROCID"}
    of_the_job |= {"CUDA_VISIBLE_DEVICES", "TORCHELASTIC_RUN_ID", "SLURM_GPUS_PER_TASK", "PMI_RANK"}
    own = {"SLURM_LOGS", "SLURM_JOB_DIR", "SLURM_KILL_BAD_EXIT", "NCCL_DEBUG", "LORA_RANK"}
    for name in of_the_job | own:
        monkeypatch.setenv(name, "1")
    assert login_variables().keys() & (of_the_job | own) == own


def test_a_step_knows_its_account_and_where_its_srun_is(client: Client) -> None:
    names = "SLURM_JOB_UID SLURM_JOB_GID SLURM_SRUN_COMM_HOST SLURMD_NODENAME"
    uid, gid, srun_s, own = output(client, submit(f"\n#SBATCH -N1\nsrun printenv {names}"))
    assert (int(uid), int(gid), srun_s) == (os.getuid(), os.getgid(), own)
