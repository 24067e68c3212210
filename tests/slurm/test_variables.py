"""A script and its tasks have each variable that a real Slurm sets, or the manual says why not."""

import re
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from pathlib import Path

from tests.slurm.test_scripts import output, submit

MANUAL = Path(__file__).parents[2] / "docs/batch-scripts.md"
OPTIONS = (
    "-N2 --gpus-per-node=8 --ntasks-per-node=2 -c2 --mem=100M --time=5",
    "-n2 --gpus-per-task=1 --cpus-per-gpu=1 --mem-per-gpu=100M --array=1 --exclusive",
    "-G2 --mem=99M -m cyclic --gpu-bind=closest --export=ALL --hint=nomultithread --mem-bind=local",
)
SCRIPT = """
#SBATCH -J job {}
show='export OWN_PID=$((SLURM_TASK_PID == $$))
export LIMIT_S=$((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME))
[ $SLURM_PROCID != 0 ] || env | grep -E "^\\w+=" | sed "s/^/$where /"'
(export where=script; eval "$show")
where=task srun bash -c "$show"
"""
# These describe the site, the moment or the submitter, or follow from the size of a server.
ANY_VALUE = re.compile(
    r"(?!SLURM|OWN_PID|LIMIT_S|ENVIRONMENT).*|.*(NODELIST|NODENAME|JOB_?ID|_TIME|_HOST|_IPADDR|_PID)"
    r"|SLURM_(CLUSTER_NAME|SUBMIT_DIR|JOB_(USER|PARTITION)|RLIMIT_.*|CPUS_ON_NODE|JOB_CPUS_PER_NODE)"
    r"|SLURM_STEP_GPUS"
)


def variables_in(lines):
    return dict(line.split("=", 1) for line in lines if line.startswith(("script ", "task ")))


def is_explained(name):
    section = MANUAL.read_text().partition("## Variables")[2].partition("\n## ")[0]
    rows = re.findall(r"^\| (`.*?) \|", section, re.M)
    return any(fnmatchcase(name, it) for it in re.findall(r"`(.*?)`", "".join(rows)))


def test_a_script_and_a_task_have_slurm_s_variables(slurm, client, tmp_path):
    scripts = [SCRIPT.format(options) for options in OPTIONS]
    with ThreadPoolExecutor() as pool:
        real = pool.submit(slurm.outputs, scripts, tmp_path / "slurm")
        jobs = [submit(it) + "_1" * ("--array" in it) for it in scripts]
        ours = [variables_in(output(client, job)) for job in jobs]
        theirs = [variables_in(text.splitlines()) for text in real.result()]
    wrong = []
    for options, wanted, found in zip(OPTIONS, theirs, ours, strict=True):
        assert {"script SLURM_JOB_ID", "task SLURM_STEP_ID"} <= wanted.keys()
        for key, value in wanted.items():
            name = key.split()[1]
            if name == "LIMIT_S" and value == "0":  # 22.05 has neither variable
                continue
            is_right = key in found and (found[key] == value or ANY_VALUE.fullmatch(name))
            if not (is_right or is_explained(name)):
                wrong.append(f"{options}: {key} is {found.get(key)!r}, and in Slurm {value!r}")
    assert not wrong, "\n".join(wrong)
