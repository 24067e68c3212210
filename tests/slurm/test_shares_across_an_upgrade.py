"""A script's sruns may be of different releases, which lock different bytes for one GPU."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from hocket.slurm.shares import Share, Shares

WHOLES, ONE_GPU = [Share(2, 0, 4, 4)] * 2, Share(1, 0, 1, 1)
FIRST_GPU_OF_NODE_1 = {"format 1": 1 + 2, "format 2": 1 + 4 * 4096}
HOLD = """
import fcntl, sys
with open(sys.argv[1], "ab") as file:
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, int(sys.argv[3]), int(sys.argv[2]))
    except OSError:
        sys.exit()
    print("held", flush=True)
    sys.stdin.read()
"""


@contextmanager
def other_srun(path: Path, byte: int, count: int = 1) -> Iterator[bool]:
    """Whether it has got these bytes."""
    command = [sys.executable, "-c", HOLD, str(path), str(byte), str(count)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield bool(process.stdout.readline())


@pytest.mark.parametrize("release", FIRST_GPU_OF_NODE_1)
def test_an_older_srun_keeps_its_gpu(tmp_path: Path, release: str) -> None:
    path = tmp_path / "srun"
    with other_srun(path, FIRST_GPU_OF_NODE_1[release]), path.open("ab") as file:
        assert Shares(file, WHOLES).take([1], [ONE_GPU]) == {1: [1]}
        for other, byte in FIRST_GPU_OF_NODE_1.items():
            with other_srun(path, byte) as has_got_it:
                assert has_got_it == (other != release)


@pytest.mark.parametrize("release", FIRST_GPU_OF_NODE_1)
def test_an_older_srun_waits_for_a_newer_one(tmp_path: Path, release: str) -> None:
    """Even if that one went on to try the first node, and found it full."""
    path = tmp_path / "srun"
    with other_srun(path, 1, 2), path.open("ab") as file:
        shares = Shares(file, [*WHOLES, WHOLES[0]])
        assert shares.take([1, 0, 2], [ONE_GPU] * 2) == {1: [0], 2: [0]}
        with other_srun(path, FIRST_GPU_OF_NODE_1[release]) as has_got_it:
            assert not has_got_it
