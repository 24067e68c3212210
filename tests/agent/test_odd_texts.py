"""No text of a user's holds a replica, an agent or a shim for long."""

import pytest

from hocket.agent.shim.missing_srun import MissingSrun
from tests.agent.odd_texts import READERS, cpu_s, slowest

MOST_CPU_S = 5.0  # ten times the slowest that is sound; a quadratic search takes 20 s to hours
CONDA = "conda run " * 3000
ONCE_SLOW = {
    "conda": ("command", ("env", *[CONDA] * 3, CONDA + "\n", *["conda run -n", "a.py"] * 10)),
    "mpirun": ("command", ("env", *["a=" + "mpirun-" * 4600] * 4)),
    "srun": ("script", "a " * 500_000),
    "defaults": ("script", "--nnodes=" + "$a-" * 340_000),
    "subshells": ("after_save", "echo $((" * 40 + "true" + ") )" * 40),
}


@pytest.mark.parametrize("name", ONCE_SLOW)
def test_a_text_that_was_once_slow(name):
    kind, text = ONCE_SLOW[name]
    assert cpu_s(READERS[kind][0], text) < MOST_CPU_S


@pytest.mark.parametrize(
    ("kind", "count"),
    [("command", 200), ("script", 20), ("after_save", 200), ("output", 50), ("hosts", 500)],
)
def test_random_repetitions(kind, count):
    taken_s, number = slowest(kind, seed=1, count=count)
    assert taken_s < MOST_CPU_S, f"text number {number}"


@pytest.mark.parametrize(
    ("line", "starts_it"),
    [
        ("timeout 5 srun train", True),
        ("cd a; /usr/bin/timeout $# srun train", True),
        ("timeout 5 true; srun train", False),
        ("srun timeout 5 train", False),
        ("true # timeout 5 srun train", False),
        ("my-timeout 5 srun train", False),
    ],
)
def test_a_complaint_counts_only_from_a_program_that_starts_srun(line, starts_it):
    shim = MissingSrun({"script": f"PATH=/bin\n{line}\n", "folder": "/"})
    shim.hear(b"timeout: failed to run command 'srun': No such file or directory\n")
    assert shim.is_suspected
    assert shim.has_cost_a_step() == starts_it
