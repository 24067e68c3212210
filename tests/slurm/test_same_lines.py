"""Gives the lines in `lines/` to Debian's Slurm and to Hocket.

Each must have the same exit code and output, unless its comment says otherwise. `refused` gives
words of Hocket's error, and `differs` words of the manual's account of that difference. So does
`older`, for a line that does as under 22.05, and no longer so under the newest Slurm.
"""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from uuid import uuid4

import pytest

from tests.slurm.real_slurm import NEWEST

LINES = Path(__file__).with_name("lines")
MANUAL = Path(__file__).parents[2] / "docs/slurm.md"
PLACES = {"login": "bash run.sh", "job": "sbatch --wait -N1 -n2 --wrap 'bash run.sh'"}


@pytest.mark.parametrize(
    ("topic", "place"),
    [*product(["listings", "changes", "starts"], PLACES), ("reservations", "login")],
)
def test_a_line_does_as_under_slurm_or_as_the_manual_says(slurm, commands, tmp_path, topic, place):
    own_name = f"{place}-{uuid4().hex[:8]}"  # one site of Hocket's is compared with each Slurm
    text, script = (LINES / f"{topic}.txt").read_text(), f"place={own_name} {PLACES[place]}"
    for folder in (folders := [tmp_path / "slurm", tmp_path / "hocket"]):
        folder.mkdir()
        (folder / "lines").write_text(text)
        (folder / "run.sh").symlink_to(LINES / "run.sh")
    with ThreadPoolExecutor() as pool:
        under_slurm = pool.submit(slurm.on_login_node, script, folders[0])
        subprocess.run(script, shell=True, cwd=folders[1], check=True)
        under_slurm.result()
    wrong = []
    for number, line in enumerate(text.splitlines()):
        theirs, ours = (
            [(folder / f"{number}.{kind}").read_text() for kind in ("code", "out", "err")]
            for folder in folders
        )
        if not is_as_meant(slurm, line, theirs, ours):
            wrong.append(f"{line}\n  Slurm:  {theirs}\n  Hocket: {ours}")
    assert not wrong, "\n".join(wrong)


def is_as_meant(slurm, line, theirs, ours):
    match re.findall(r"  # (\w+): (.*)", line):
        case [("refused", words)]:
            return (int(theirs[0]), int(ours[0]), ours[1]) == (0, 1, "") and words in ours[2]
        case [("differs", words)]:
            return theirs[:2] != ours[:2] and words in MANUAL.read_text()
        case [("older", words)] if slurm == NEWEST:
            return theirs[:2] != ours[:2] and words in MANUAL.read_text()
    return theirs[:2] == ours[:2]
