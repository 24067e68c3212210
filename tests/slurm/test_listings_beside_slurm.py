"""`sacct`, `squeue` and `sinfo`, beside a real Slurm."""

from tests.slurm.test_scripts import output, submit

LINES = """
#SBATCH --job-name=listed --gpus=1 --time=10
squeue | head -1
squeue -l | sed -n 2p
squeue --start
SQUEUE_FORMAT='%j %.8T %l' SQUEUE_FORMAT2=Name squeue
SQUEUE_FORMAT=%i squeue -O Name:8,State:.9
SQUEUE_STATES=PD squeue -o %j
SQUEUE_STATES=PD squeue -o %j -t R
SQUEUE_NAMES=other squeue -o %j
echo $(($(SLURM_TIME_FORMAT=%s squeue -h -o %e-%S)))
sinfo | head -1
sinfo -s | head -1
SINFO_FORMAT=%a sinfo
SINFO_FORMAT=%a sinfo -N | head -1 | tr -s ' '
SINFO_PARTITION=other sinfo -o %a
scontrol show job $SLURM_JOB_ID | grep -Eo '(JobState|Restarts|ExitCode|TimeLimit)=[^ ]*'
"""


def test_the_same_lines_print_the_same(slurm, client, tmp_path):
    [theirs] = slurm.outputs([LINES], tmp_path / "slurm")
    assert output(client, submit(LINES)) == theirs.splitlines()
