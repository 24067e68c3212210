"""The recipes in the manual, with the real frameworks, under every fault."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.end_to_end.test_frameworks import SCRIPTS
from tests.faults.disks import why_no_lossy_disks
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.timeout(2400)]

FAULTS = {"stop", "crash", "time_limit", "pause", "power_cut", "advised_save"}


@pytest.mark.parametrize(
    ("recipe", "faults"),
    [
        pytest.param("torchrun", FAULTS, marks=needs("torch")),
        pytest.param("Lightning", FAULTS, marks=needs("lightning")),
        pytest.param("Trainer", FAULTS, marks=needs("transformers")),
        pytest.param("Accelerate", FAULTS, marks=needs("accelerate")),
        pytest.param("Megatron", FAULTS - {"advised_save"}, marks=needs("torch")),
    ],
)
def test_a_recipe_ends_with_the_weights_of_an_unbroken_run(recipe: str, faults: set[str]) -> None:
    if why := why_no_lossy_disks():
        pytest.skip(why)
    ended = subprocess.run(
        [sys.executable, "-m", "bench.recipes", "--seeds", "1", "--recipes", recipe],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PATH": f"{SCRIPTS}:{os.environ['PATH']}"},
        stdout=subprocess.PIPE,
        text=True,
        check=False,
    )
    print(ended.stdout)
    assert ended.returncode == 0
    counts = json.loads(ended.stdout.splitlines()[-1])
    assert counts["wrong"] == 0 and all(counts.get(it) for it in faults)
