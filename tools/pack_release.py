"""Packs the state machine of release 0.4, byte for byte the same each time: `make packed-release`.

It needs the repository's history. Installations and shallow clones lack that, so the archive is
committed. Nothing is compressed, since the bytes would then depend on the version of zlib.
"""

import hashlib
import io
import subprocess
import sys
import zipfile
from pathlib import Path

from hocket.scheduler.upgrade.old_release import ARCHIVE, ARCHIVE_SHA256

COMMIT = "ad0ef6bb"
PARTS = ["__init__.py", "model", "scheduler/__init__.py", "scheduler/core", "scheduler/upgrade"]
PARTS += [
    f"gate/{name}.py"  # `model` imports these
    for name in ("__init__", "channel", "gate", "rule", "save_timer", "sent_counter")
]
MAIN = Path(__file__).with_name("replay_in_0_4.py")
_UNIX = 3


def packed() -> bytes:
    paths = [f"src/hocket/{part}" for part in PARTS]
    names = _git("ls-tree", "-r", "--name-only", COMMIT, *paths).decode().split()
    files = {name.removeprefix("src/"): _git("show", f"{COMMIT}:{name}") for name in names}
    files["__main__.py"] = MAIN.read_bytes()
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name in sorted(files):
            entry = zipfile.ZipInfo(name)
            entry.create_system = _UNIX
            archive.writestr(entry, files[name])
    return buffer.getvalue()


def _git(*words: str) -> bytes:
    return subprocess.check_output(["git", *words], cwd=Path(__file__).parents[1])


if __name__ == "__main__":
    if (found := hashlib.sha256(data := packed()).hexdigest()) != ARCHIVE_SHA256:
        sys.exit(f"Nothing was written: the hash would be {found}, which is not the pinned one.")
    ARCHIVE.write_bytes(data)
