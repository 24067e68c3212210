"""`sacct`, `squeue` and `sinfo`, beside a real Slurm."""

import gzip
import re

import pytest

from hocket.slurm import listing_options
from hocket.slurm.options import Syntax
from tests.installed import SLURM
from tests.slurm.real_slurm import outputs
from tests.slurm.test_real_slurm import as_root, pytestmark  # noqa: F401
from tests.slurm.test_scripts import output, submit

HARMLESS = re.compile(r".*_(ALL|LOCAL|FEDERATION)")
# Slurm's sacct needs a database, so it is not run.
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


@pytest.mark.parametrize("name", ["sacct", "squeue", "sinfo"])
def test_the_table_has_all_that_the_manual_has(name):
    table = getattr(listing_options, name.upper())
    page = gzip.decompress((SLURM / f"usr/share/man/man1/{name}.1.gz").read_bytes()).decode()
    page = re.sub(r"\\f.|\\", "", page)
    options = set(re.findall(r"^\.TP.*\n(?:-\w ?, )?--([\w-]+)", page, re.M))
    syntax = Syntax(f"{table.honoured} {table.harmless} {table.refused}", (), table.synonyms)
    assert len(options) > 20 and options <= syntax.by_name.keys()
    variables = set(re.findall(rf"^(?:SLURM|{name.upper()})_\w+$", page, re.M))
    known = {*table.variables, *re.findall(r"\w+", listing_options.__doc__)}
    assert len(variables) > 5 and all(map(HARMLESS.fullmatch, variables - known))


@as_root
def test_the_same_lines_print_the_same(client, tmp_path):
    [theirs] = outputs([LINES], tmp_path / "slurm")
    assert output(client, submit(LINES)) == theirs.splitlines()
