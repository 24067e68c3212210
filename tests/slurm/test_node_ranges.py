"""`--nodes=2-4` is a range of sizes, and the script is told the size that it got."""

import pytest

from hocket.client.errors import Refused
from hocket.client.scripts import fit_to_launchers
from hocket.model.errors import HocketError
from hocket.model.size_range import at_size, sizes_of
from tests.slurm.test_options import job


@pytest.mark.parametrize(
    ("line", "nodes"),
    [
        ("-N2-4 --gres=gpu:8", [4, 3, 2]),
        ("-N1-2 --gres=gpu:2", [2, 1]),
        ("-N1-15:4 --gres=gpu:8", [13, 9, 5, 1]),
        ("-N2,6,4 --gres=gpu:8", [6, 4, 2]),
        ("-N2-3:4 --gres=gpu:8", [2]),
        ("-N3-9 --segment=2 --gres=gpu:8", [8, 6, 4]),
        ("-N3-5 --segment=2 --gres=gpu:8", [4]),
        ("-N2-4 --use-min-nodes --gres=gpu:8", [2]),
        ("-N1-4 -G16", [2]),
        ("-N2-8:2 -n24 --gpus-per-task=1", [4]),
    ],
)
def test_the_sizes_that_a_script_allows(line, nodes):
    assert [size // 8 for size in sizes_of(job(line), 8)] == nodes


@pytest.mark.parametrize("nodes", ["4-2", "2-", "2-4:0", "2:2", "1,2,4", "2,x", "1-999999999"])
def test_a_range_that_cannot_be_read_is_refused(nodes):
    with pytest.raises(HocketError, match="nodes"):
        job(f"--nodes={nodes} --gres=gpu:8")


@pytest.mark.parametrize("nodes", [1, 2, 11])
@pytest.mark.parametrize(
    "line", ["--gres=gpu:8", "--ntasks-per-node=4 --gpus-per-task=2 -c3", "--exclusive"]
)
def test_its_variables_are_those_of_a_job_of_that_size(line, nodes):
    assert at_size(job(f"-N1-12 {line}"), 8 * nodes).env == job(f"-N{nodes} {line}").env


def test_a_script_that_counts_on_the_most_nodes_is_refused():
    with pytest.raises(HocketError, match="asks for 4 nodes"):
        job("-N2-4 --gres=gpu:8", "srun -N4 train")
    with pytest.raises(Refused, match="SLURM_NNODES"):
        fit_to_launchers(job("-N2-4 --gres=gpu:8", "srun torchrun --nnodes 4 a.py"), lambda: 8)
