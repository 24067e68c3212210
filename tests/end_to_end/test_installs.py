"""The wheel, with each of its extras, in a clean environment: docs/installing.md."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path

import pytest

from hocket import __version__
from hocket.lab.lab import Lab, lab_cluster
from tests.end_to_end.terminal import Terminal

pytestmark = [pytest.mark.slow, pytest.mark.timeout(1200)]

ROOT = Path(__file__).parents[2]
HEAVY = {"numpy", "numba", "llvmlite", "matplotlib", "aiohttp"}
TRAINING_LOOP = """
from hocket.gate import Gate
with Gate().burst(1000):
    print("sent")
"""

Install = Callable[..., Path]  # from an extra to its environment's folder of programs


def attempt(*command: object, cwd: Path = Path("/")) -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, command)), cwd=cwd, capture_output=True, text=True)


def run(*command: object, cwd: Path = Path("/")) -> str:
    done = attempt(*command, cwd=cwd)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout.strip()


def pip(programs: Path, *words: object) -> str:
    return run(sys.executable, "-m", "pip", "--python", programs / "python", *words)


def packages(programs: Path) -> set[str]:
    return {line.partition("==")[0] for line in pip(programs, "list", "--format=freeze").split()}


@pytest.fixture(scope="module")
def install() -> Iterator[Install]:
    """The wheel is built from a copy, so that nothing from an earlier build gets into it."""
    with tempfile.TemporaryDirectory(prefix="hocket-installs-") as scratch:
        folder, source = Path(scratch), Path(scratch, "source")
        folder.chmod(0o755)
        leftovers = shutil.ignore_patterns("__pycache__", "*.egg-info", "*.so")
        shutil.copytree(ROOT / "src", source / "src", ignore=leftovers)
        for name in ("pyproject.toml", "setup.py", "README.md", "LICENSE"):
            shutil.copy(ROOT / name, source)
        run(sys.executable, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", folder, source)
        [wheel] = folder.glob("*.whl")

        @cache
        def install(extra: str, python: str = sys.executable) -> Path:
            programs = folder / (extra or "gate") / "bin"
            run(python, "-m", "venv", "--without-pip", programs.parent)
            wanted = f"{wheel}[{extra}]" if extra else wheel
            pip(programs, "install", "--constraint", ROOT / "requirements.lock", wanted)
            return programs

        yield install


def test_the_gate_needs_no_other_package(install: Install) -> None:
    programs = install("")
    assert packages(programs) == {"hocket"}
    assert run(programs / "python", "-c", TRAINING_LOOP) == "sent"
    assert "hocket[cli]" in attempt(programs / "hocket", "jobs").stderr
    assert [*programs.parent.glob("lib/*/site-packages/hocket/gate/nccl/libnccl-profiler.so")]


def test_each_machine_of_a_site_needs_only_its_own_extra(install: Install, tmp_path: Path) -> None:
    cli, agent, scheduler = map(install, ("cli", "agent", "scheduler"))
    assert not HEAVY & (packages(cli) | packages(agent))
    assert "matplotlib" not in packages(scheduler)
    assert run(cli / "hocket", "--version") == f"hocket {__version__}"
    for module in ("hocket.store.programs", "hocket.planner.warm"):
        run(scheduler / "python", "-m", module)
    lab = Lab(lab_cluster(2, 1), tmp_path / "site", loopback=True)
    for nodes, programs in ((lab.replicas, scheduler), (lab.agents, agent)):
        for node in nodes:
            node.command[node.command.index(sys.executable)] = str(programs / "python")
    with lab:
        options = f"--site={lab.folder}", "--accelerators=16", "--process-per=server", "--follow"
        job = agent / "hocket-emulate", "--loops=3", "--iteration-ms=50", "--gbps=0.01"
        run(cli / "hocket", "submit", *options, "--", *job)
        assert "succeeded" in run(cli / "hocket", "status", f"--site={lab.folder}", "1")
        for programs in (cli, agent, scheduler):
            assert not attempt(programs / "hocket", "doctor", f"--site={lab.folder}").stderr


@pytest.mark.usefixtures("namespaces")
def test_an_ordinary_user_runs_the_demo(install: Install, ordinary_user: Terminal) -> None:
    python = sys.executable if os.geteuid() else "/usr/bin/python3"  # root's may be in its home
    if attempt("env", python, "-c", "import tomllib").returncode:
        pytest.skip(f"{python} is not Python 3.11 or later")
    demo = "env", "PATH=/usr/bin:/bin", install("all", python) / "hocket", "demo", "--seconds=5"
    printed = run(*ordinary_user.prefix, *demo, cwd=ordinary_user.folder)
    assert "times as long as timed" in printed
    assert (ordinary_user.folder / "demo.png").exists()
