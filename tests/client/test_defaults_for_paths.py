"""The tap sets two search paths, which must not take the place of a script's default."""

import subprocess

import pytest

from hocket.client.scripts import fit_to_launchers
from hocket.gate.tap_paths import GLOO_VARIABLE, with_taps
from hocket.model.spec import JobSpec
from tests.known_bugs import known_bug, the_bug


def as_sent(folder, script, **env):
    (folder / "run.sh").write_text(script)
    return fit_to_launchers(JobSpec(("sh", "run.sh"), 16, workdir=str(folder), env=env), lambda: 8)


@pytest.mark.parametrize(
    ("value", "is_tapped"),
    [
        ("${LD_LIBRARY_PATH:-/mine}", False),
        ("${LD_LIBRARY_PATH=/mine}", False),
        ("${PYTHONPATH:-.}", False),
        ("/mine:${LD_LIBRARY_PATH:-}", True),
        ('/mine:${LD_LIBRARY_PATH:-""}', True),
        ("/mine${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}", True),
        ("/mine # ${LD_LIBRARY_PATH:-/mine}", True),
    ],
)
def test_only_a_default_that_would_be_lost_costs_the_tap(tmp_path, value, is_tapped):
    assert as_sent(tmp_path, f"export OWN={value}").tap == is_tapped


def test_a_path_that_is_set_has_no_use_for_its_default(tmp_path):
    assert as_sent(tmp_path, "echo ${LD_LIBRARY_PATH:-/mine}", LD_LIBRARY_PATH="/own").tap


@known_bug("most who write this do not mean it, and would lose the tap for nothing")
def test_an_empty_part_of_a_path_still_means_the_current_folder(tmp_path):
    spec = as_sent(tmp_path, "echo $PYTHONPATH:/mine")
    variables = with_taps({GLOO_VARIABLE: "/tap"}) if spec.tap else {}
    path = subprocess.check_output(["/bin/sh", "run.sh"], cwd=tmp_path, env=variables, text=True)
    with the_bug():
        assert "" in path.split(":")
