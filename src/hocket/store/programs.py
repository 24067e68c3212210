"""Finding a supported etcd, or fetching Debian's without root: `python -m` this module."""

import functools
import os
import platform
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from hocket.model.errors import HocketError

HOW_TO_INSTALL = (
    "install etcd 3.4 (from 3.4.23) or 3.5 (from 3.5.16), so that etcd and etcdctl are in one "
    "folder on the PATH; on Debian or Ubuntu 24.04, `apt-get install etcd-server etcd-client`"
)
# Settings in the caller's environment, such as ETCD_* or a proxy, must not reach etcd.
ENVIRONMENT = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {}
ENVIRONMENT["GOGC"] = "50"  # etcd keeps its latest writes in memory, and Go would double that


class Programs(Struct, frozen=True):
    etcd: Path
    version: tuple[int, ...]

    @property
    def etcdctl(self) -> Path:
        return self.etcd.with_name("etcdctl")


def is_supported(version: tuple[int, ...]) -> bool:
    """Each series from the first release on which the store's tests have passed.

    Another series has other options and files, and some earlier releases lose writes in a crash.
    """
    return (3, 4, 23) <= version < (3, 5) or (3, 5, 16) <= version < (3, 6)


@functools.cache
def find_programs() -> Programs:
    problems = []
    for folder in (*os.get_exec_path(), *map(str, _own_folders())):
        if etcd := shutil.which("etcd", path=folder):
            programs = Programs(Path(etcd).absolute(), _version(etcd))
            if not is_supported(programs.version):
                version = ".".join(map(str, programs.version)) or "unknown"
                problems.append(f"{etcd} is version {version}, which Hocket does not support")
            elif not programs.etcdctl.exists():
                problems.append(f"{etcd} has no etcdctl beside it")
            else:
                return programs
    raise HocketError("; ".join([*(problems or ["there is no etcd"]), HOW_TO_INSTALL]))


def _own_folders() -> list[Path]:
    """Where a fetched etcd goes: beside Hocket if that may be written, or else under the home."""
    folders = [Path(sys.prefix, "libexec", "hocket")]
    with suppress(RuntimeError):  # an account need not have a home
        folders.append(Path.home() / ".local" / "libexec" / "hocket")
    return folders


def _version(etcd: str) -> tuple[int, ...]:
    printed = subprocess.run([etcd, "--version"], capture_output=True, env=ENVIRONMENT).stdout
    found = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", printed)
    return tuple(map(int, found.groups())) if found else ()


def find_or_fetch_programs(tell: Callable[[str], None]) -> Programs:
    with suppress(HocketError):
        return find_programs()
    folder = _own_folders()[0 if os.access(sys.prefix, os.W_OK) else -1]
    tell(f"Fetching your distribution's etcd into {folder}.")
    try:
        _fetch_programs(folder)
    except (OSError, subprocess.CalledProcessError):
        tell("Could not fetch etcd with apt-get.")
    return find_programs()


def _fetch_programs(folder: Path) -> None:
    """Unpack the distribution's packages, with package lists of our own, which need no root."""
    with tempfile.TemporaryDirectory() as scratch:
        (Path(scratch) / "partial").mkdir()
        run = functools.partial(subprocess.run, cwd=scratch, check=True, capture_output=True)
        apt = ["apt-get", "-o", f"Dir::State::Lists={scratch}", "-o", f"Dir::Cache={scratch}"]
        run([*apt, "update"], check=False)  # one dead source among many is no reason to give up
        run([*apt, "download", "etcd-server", "etcd-client"])
        for package in Path(scratch).glob("*.deb"):
            run(["dpkg", "--extract", package, "unpacked"])
        folder.mkdir(parents=True, exist_ok=True)
        for program in Path(scratch).glob("unpacked/usr/bin/etcd*"):
            shutil.copy(program, folder)


def main() -> None:
    try:
        print(f"Using {find_or_fetch_programs(print).etcd}")
    except HocketError as error:
        print(f"The simulator works, but a cluster cannot run yet: {error}", file=sys.stderr)


if __name__ == "__main__":
    main()
