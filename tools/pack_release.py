"""Packs earlier releases' state machines, byte for byte the same each time: `make packed-release`.

It needs the repository's history. Installations and shallow clones lack that, so the archives are
committed. Nothing is compressed, since the bytes would then depend on the version of zlib.
"""

import hashlib
import io
import subprocess
import sys
import zipfile
from pathlib import Path

from hocket.scheduler.upgrade.old_release import RELEASE_0_4, RELEASE_0_5, Release

PARTS = ["__init__.py", "model", "scheduler/__init__.py", "scheduler/core", "scheduler/upgrade"]
GATE = ["__init__", "channel", "gate", "rule", "save_timer", "sent_counter"]  # `model` needs these
SOURCES = {
    RELEASE_0_4: ("ad0ef6bb", GATE),
    RELEASE_0_5: ("f0e1db66", [*GATE, "tap_file"]),
}
_UNIX = 3


def packed(release: Release) -> bytes:
    commit, gate = SOURCES[release]
    paths = [f"src/hocket/{part}" for part in (*PARTS, *(f"gate/{name}.py" for name in gate))]
    names = _git("ls-tree", "-r", "--name-only", commit, *paths).decode().split()
    files = {
        name.removeprefix("src/"): _git("show", f"{commit}:{name}")
        for name in names
        if not name.endswith(".pyz")
    }
    main = Path(__file__).with_name(f"replay_in_{release.name.replace('.', '_')}.py")
    files["__main__.py"] = main.read_bytes()
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name in sorted(files):
            entry = zipfile.ZipInfo(name)
            entry.create_system = _UNIX
            archive.writestr(entry, files[name])
    return buffer.getvalue()


def _git(*words: str) -> bytes:
    return subprocess.check_output(["git", *words], cwd=Path(__file__).parents[1])


if __name__ == "__main__":
    for each in SOURCES:
        if (found := hashlib.sha256(data := packed(each)).hexdigest()) != each.sha256:
            sys.exit(f"{each.name} was not packed: its hash would be {found}, not the pinned one.")
        each.archive.write_bytes(data)
