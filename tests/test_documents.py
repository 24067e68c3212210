"""The documents' commands run, the options they name exist, and their links lead somewhere."""

import os
import re
import subprocess
import sysconfig
from pathlib import Path

import click
import pytest

from hocket.cli.main import hocket

ROOT = Path(__file__).parent.parent
DOCUMENTS = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
PAUSE = re.compile(r"<!-- The test goes on when: (.*) -->")

# These tests are themselves run by `make test`, so make only says what it would do.
PRELUDE = f"""
set -eu
make() {{ command make --directory '{ROOT}' --dry-run "$@"; }}
source() {{ :; }}
trap 'hocket down' EXIT
"""


def follow(document: str, folder: Path) -> str:
    """Run a document's `sh` blocks in one shell, as a reader with a new home folder would."""
    text = PAUSE.sub(r"```sh\nuntil \1; do sleep 1; done\n```", (ROOT / document).read_text())
    blocks = re.findall(r"^```sh\n(.*?)^```", text, re.M | re.S)
    script = PRELUDE + "".join(blocks).replace("/tmp/", f"{folder}/")
    (folder / "examples").symlink_to(ROOT / "examples")
    path = os.pathsep.join([sysconfig.get_path("scripts"), os.environ["PATH"]])
    environment = {"PATH": path, "HOME": str(folder), "LANG": "C.UTF-8"}
    result = subprocess.run(
        ["bash", "-c", script], cwd=folder, env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_the_readmes_commands_lead_to_the_demo_and_the_tests(tmp_path: Path) -> None:
    printed = follow("README.md", tmp_path)
    assert "hocket demo" in printed
    assert "pytest" in printed


@pytest.mark.usefixtures("namespaces")
def test_the_tutorial_can_be_followed(tmp_path: Path) -> None:
    printed = " ".join(follow("docs/tutorial.md", tmp_path).split())
    for expected in (
        "hello from rank 1 of 2",
        "It shares rack1>spine0 and spine0>rack1 with job 3.",
        "Job 4 was submitted",
        "Job 4 succeeded",
        "seed 3 on node 1",
        "new fans",
    ):
        assert expected in printed


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda document: document.name)
def test_every_command_and_option_that_is_named_exists(document: Path) -> None:
    context = click.Context(hocket)
    lines = re.findall(r"(?:`|^(?:\$ )?)hocket ([a-z][^`\n|&;#]*)", document.read_text(), re.M)
    for line in lines:
        command, words = hocket, line.partition(" -- ")[0].split()
        while words and isinstance(command, click.Group) and not words[0].startswith("-"):
            assert words[0] in command.list_commands(context), f"hocket {line}"
            command = command.get_command(context, words.pop(0))
        known = {
            "--help",
            *(name for each in command.params for name in each.opts + each.secondary_opts),
        }
        named = {word.partition("=")[0] for word in words if word.startswith("--")}
        assert named <= known, f"hocket {line}"


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda document: document.name)
def test_every_link_leads_somewhere(document: Path) -> None:
    for name, heading in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", document.read_text()):
        target = document.parent / (name or document.name)
        assert target.exists(), name
        assert not heading or heading in anchors(target), f"{name}#{heading}"


def anchors(document: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", each.lower()).replace(" ", "-") for each in headings}
