"""The table of options, beside a real Slurm."""

import re

import pytest

from hocket.slurm.commands import SBATCH, SRUN
from tests.slurm.comparison import allocations_that_differ, steps_that_differ
from tests.slurm.real_slurm import NEWEST

# They stand for no option: they tune Slurm's own programs, or are read apart from the table.
NOT_OPTIONS = re.compile(
    r"NOTE|PMI_.*|SLURM_(CONF|DEBUG_FLAGS|EXIT_(ERROR|IMMEDIATE)|STEP_KILLED_MSG_NODE_ID|UMASK"
    r"|PMI_KVS_NO_DUP_KEYS|SRUN_REDUCE_TASK_EXIT_MSG|DIST_PLANESIZE|NNODES|TEST_EXEC|JOB_NODELIST)"
)
LINES = r"""
-N2 --exclusive --gres=gpu:2 --mem-per-cpu=4G
--ntasks=192 --gpus-per-node=8 --exclusive
--ntasks=16 --cpus-per-task=12 --gres=gpu:8
-n 20 --mem-per-cpu=100G
-n5 --ntasks-per-node=4
-G 12
-n12 --gpus-per-task=1 --cpus-per-gpu=6
--gres=gpu:2 --gpus-per-task=1 -n4
-N2 --gres=gpu:4 --ntasks-per-gpu=1
-n8 --ntasks-per-gpu=2
-n200 -O
--gres=gpu:0 --mincpus=8 --mem=1500K
-G1 --gpu-b closest -m plane=2 --open=append --hint=nomultithread --mem-per-gpu=2gb
--nodes=2 #don't change
-J a#b
-J 'it\'s #1'"\"" -QN2
-J b\#c
-N2 -n9 --ntasks-per-node=4
-N1 -n100
-N2-4 --ntasks-per-node=2 --gres=gpu:2
-N2-4 --use-min-nodes --gres=gpu:8
-N1-4 -G12
-N1-4 -n12 --gpus-per-task=1
-G16 -n1
--mem=1G --mem-per-cpu=1G
--nodes = 2
--node=2
--hold=no
"""
STEPS = """
srun
srun -n3
srun -N1-2
srun -n4 -m cyclic
srun -n7 -m plane=2
srun -n3 -m arbitrary -w n2,n1,n2
SLURM_HOSTFILE=hosts srun -n3
SLURM_DISTRIBUTION=cyclic:block srun -n4
SLURM_NTASKS=2 srun
SLURM_NTASKS_PER_NODE=2 srun
SLURM_GPUS_PER_NODE=1 srun -N1 -n1
SLURM_GRES=gpu:2 srun -N1 -n1
srun -N1 -n2 --gpu-bind=closest
srun -N1 -n2 --gpu-bind=single:1
srun -N1 -n2 --gpu-bind=per_task:2
srun -N1 -n2 --gpu-bind=map_gpu:1,0
srun -N1 -n2 --gpu-bind=mask_gpu:0x3,0x2
SLURM_MPI_TYPE=pmi2 srun --mpi=none
srun -N4
"""
# Here Hocket does as 22.05. The newest Slurm gives the first 96 cores for 72, and the second half
# of its GPUs. It refuses the steps, for want of cores and for counting GPUs in two ways.
CHANGED_LINES = {"-n12 --gpus-per-task=1 --cpus-per-gpu=6", "-G16 -n1"}
CHANGED_STEPS = {
    ("-N2 --ntasks-per-node=2 --gpus-per-node=4 -c4", step)
    for step in ("srun -n7 -m plane=2", "SLURM_GRES=gpu:2 srun -N1 -n1")
}


@pytest.mark.parametrize(("name", "command"), [("sbatch", SBATCH), ("srun", SRUN)])
def test_the_table_has_every_option_and_variable_of_the_manual(slurm, name, command) -> None:
    options = re.findall(
        r"^\.TP.*\n(?:-(\w), )?--([\w-]+)(\[?=?)", slurm.manual(name, "OPTIONS"), re.M
    )
    variables = re.findall(
        r"^\.TP.*\n([A-Z_0-9]+)", slurm.manual(name, "INPUT ENVIRONMENT VARIABLES"), re.M
    )
    assert len(options) > 90 and len(variables) > 50
    assert {long for _, long, _ in options} - command.syntax.by_name.keys() == set()
    for letter, long, value in options:
        option = command.syntax.by_name[long]
        assert (option.letter, option.value == "required") == (letter, value == "="), long
    assert {it for it in variables if not NOT_OPTIONS.fullmatch(it)} - {*command.variables} == set()


def test_a_script_gets_what_slurm_gives(slurm, tmp_path) -> None:
    found = allocations_that_differ(slurm, LINES.strip().split("\n"), tmp_path)
    assert found.keys() == (CHANGED_LINES if slurm == NEWEST else set()), found


def test_a_step_s_tasks_are_where_slurm_puts_them(slurm, tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    (tmp_path / "hosts").write_text("n2\nn1\nn2\n")
    steps = STEPS.strip().split("\n")
    jobs = {
        "-N2 --ntasks-per-node=2 --gpus-per-node=4 -c4": steps,
        "-N3 --exclusive --gres=gpu:8": [
            *steps,
            "SLURM_JOB_NUM_NODES=1 srun",
            "srun -n1 --gres=none",
        ],
        "-n12 --gpus-per-task=1": ["srun"],
        "-G12": ["srun"],
        "-G2 --ntasks-per-gpu=2": ["srun"],
    }
    found = steps_that_differ(slurm, jobs, tmp_path)
    assert found.keys() == (CHANGED_STEPS if slurm == NEWEST else set()), found
