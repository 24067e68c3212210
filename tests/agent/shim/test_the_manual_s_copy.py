"""The manual's `--after-save`, as printed, leaves a whole checkpoint however it ends."""

import itertools
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from hocket.agent.shim.strict_shell import strictly

PAGES = [*Path(__file__).parents[3].glob("docs/*.md"), Path(__file__).parents[3] / "README.md"]
COMMANDS = [it for page in PAGES for it in re.findall(r"after-save[ =]'([^']*)'", page.read_text())]
OLD = {"last.pt": "old" * 5000, "step-1/a": "1a", "step-1/b": "1b"}
NEW = OLD | {"last.pt": "new" * 50_000, "step-2/a": "2a" * 50_000, "step-2/b": "2b", ".meta": "m"}
# It stands for a program, and kills the whole command at the chosen call: before that program, or
# once it has written a part of a file.
KILLER = """#!/bin/sh
echo >>calls
if [ "$(wc -l <calls)" = "$AT_CALL" ]; then
    [ -z "$IN_IT" ] || (ulimit -f 2; exec {} "$@")
    kill -9 0
fi
exec {} "$@"
"""


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def copy(command, folder, **variables):
    variables = {"PATH": os.defpath, "SCRATCH": "scratch", "HOCKET_SERVER": "a"} | variables
    text = strictly(command.replace("/shared/", "shared/"))
    return subprocess.run(text, cwd=folder, env=variables, check=False, start_new_session=True)


def kept_in(folder):
    files = filter(Path.is_file, (run := folder / "shared/run1").rglob("*"))
    return {str(it.relative_to(run)): it.read_text() for it in files}


def is_whole(kept):
    has_whole_files = all(text in (OLD.get(name), NEW[name]) for name, text in kept.items())
    has_whole_steps = ("step-2/a" in kept) == ("step-2/b" in kept)
    return has_whole_files and has_whole_steps and kept.keys() >= OLD.keys()


def test_the_manual_has_one():
    assert COMMANDS


@pytest.mark.parametrize("command", COMMANDS, ids=range(len(COMMANDS)))
@pytest.mark.parametrize("in_it", ["", "so"])
def test_a_kill_at_any_point(tmp_path, command, in_it):
    for name in "cp", "mv", "rm", "mkdir", "sync":
        program = shutil.which(name.replace("sync", "true"))  # on a busy disk it takes long
        write(tmp_path, {f"bin/{name}": KILLER.replace("{}", program)})
        (tmp_path / "bin" / name).chmod(0o755)
    for call in itertools.count(1):
        write(folder := tmp_path / str(call), {f"scratch/{name}": it for name, it in NEW.items()})
        write(folder / "shared/run1", OLD)
        path = f"{tmp_path / 'bin'}:{os.defpath}"
        if not copy(command, folder, PATH=path, AT_CALL=str(call), IN_IT=in_it).returncode:
            break
        assert is_whole(kept_in(folder)), call
        assert not copy(command, folder, PATH=path).returncode and kept_in(folder) == NEW
    assert call > 3 and kept_in(folder) == NEW


@pytest.mark.parametrize("command", COMMANDS, ids=range(len(COMMANDS)))
def test_a_full_disk(tmp_path, command):
    write(tmp_path / "scratch", NEW)
    (disk := tmp_path / "shared").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-osize=64k", "none", disk], check=False).returncode:
        pytest.skip("a small disk needs root")
    try:
        write(disk / "run1", OLD)
        assert copy(command, tmp_path).returncode and kept_in(tmp_path) == OLD
        assert [it.name for it in disk.iterdir()] == ["run1"]
    finally:
        subprocess.run(["umount", disk], check=True)


@pytest.mark.parametrize("command", COMMANDS, ids=range(len(COMMANDS)))
def test_a_link_to_the_latest_step_is_moved(tmp_path, command):
    for folder, step in (tmp_path / "shared/run1", "1"), (tmp_path / "scratch", "2"):
        write(folder, {f"steps/{step}/a": step})
        (folder / "steps/latest").symlink_to(step)
        (folder / "latest").symlink_to(f"steps/{step}")
    assert not copy(command, tmp_path).returncode
    names = "steps/1", "steps/2", "steps/latest", "latest"
    assert [(tmp_path / "shared/run1" / it / "a").read_text() for it in names] == [*"1222"]
