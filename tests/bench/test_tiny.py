"""Every benchmark runs to its end at its tiny setting. No figure is judged."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.disks import why_no_lossy_disks
from tests.installed import needs

ROOT = Path(__file__).parents[2]
SOURCES = {
    **{path.stem: path for path in ROOT.glob("bench/*.py") if "__main__" in path.read_text()},
    **{path.parent.name: path for path in ROOT.glob("bench/*/__main__.py")},
}
SLOW = {
    "ecmp",
    "failures",
    "faults",
    "faults_in_turns",
    "flows",
    "framework_scripts",
    "hangs",
    "history",
    "lab",
    "maintenance",
    "mesh",
    "peak",
    "pods",
    "recipes",
    "scale",
    "shims",
    "steps",
    "store",
    "stream",
    "torch",
    "unmodified",
    "upgrade_site",
    "use",
}
IN_NAMESPACES = {
    "ecmp",
    "fabric",
    "failures",
    "faults",
    "faults_in_turns",
    "flows",
    "hangs",
    "lab",
    "mesh",
    "pods",
    "steps",
    "stream",
    "torch",
    "unmodified",
}
PACKAGES = {
    "framework_scripts": ["lightning", "transformers"],
    "flows": ["torch"],
    "mesh": ["torch"],
    "pods": ["torch"],
    "recipes": ["torch"],
    "torch": ["torch"],
    "unmodified": ["torch"],
    "gpu": ["torch", "torchvision"],
}
PACKAGES["framework_checks"] = ["datasets", "peft"]


# Run apart, since they take minutes each.
PARTS = {
    "scale": [
        f" --parts {part}"
        for part in ("starts", "acks", "failovers", "overload", "wide", "placing", "relays")
    ]
}


def cases(name):
    slow = [pytest.mark.slow, pytest.mark.timeout(1200)] if name in SLOW else []
    marks = [needs(*PACKAGES.get(name, ())), *slow]
    return [pytest.param(name + part, marks=marks) for part in PARTS.get(name, [""])]


def test_the_readme_lists_every_benchmark() -> None:
    table = (ROOT / "bench/README.md").read_text().partition("\n## ")[0]
    listed = re.findall(r"^\| `(\w+)` \|", table, re.M)
    assert sorted(listed) == sorted(SOURCES)


def test_every_benchmark_has_a_tiny_setting() -> None:
    """Also those that cannot run here, or that `make test` leaves out."""
    has_one = re.compile(r"add_tiny\(|--tiny|from bench\.runs import (\([^)]*|[^\n]*)\bparser\b")
    assert [name for name, path in SOURCES.items() if not has_one.search(path.read_text())] == []


@pytest.mark.parametrize("words", [case for name in sorted(SOURCES) for case in cases(name)])
def test_a_tiny_run_ends_with_its_figures(words: str, request: pytest.FixtureRequest) -> None:
    name, *options = words.split()
    if name in IN_NAMESPACES:
        request.getfixturevalue("nftables" if name == "ecmp" else "namespaces")
    if name == "recipes" and (why := why_no_lossy_disks()):
        pytest.skip(why)
    command = [sys.executable, "-m", f"bench.{name}", "--tiny", *options]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = json.loads(done.stdout.splitlines()[-1])
    assert isinstance(figures, dict)
    assert figures
