"""Differential replay: earlier releases write new random logs, which this one must read alike.

It needs the repository's history. With --keep, the tests' stored data is saved in that folder.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from bench.tiny import add_tiny
from tests.scheduler.upgrade import replay

RELEASES = {1: "4c3e1ae", 5: "9f4f987"}  # by the format of their state


def check_out(commit: str, folder: str, *paths: str) -> None:
    archive = subprocess.check_output(["git", "archive", commit, *paths])
    subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)


def write(writer: str, version: int, file: Path, *arguments: int) -> None:
    with tempfile.TemporaryDirectory() as checkout:
        check_out(RELEASES[version], checkout, "src", "tests")
        check_out(RELEASES[5], checkout, "tests/scheduler/stored_logs.py")
        shutil.copy(Path(replay.__file__).with_name(writer), checkout)
        command = sys.executable, writer, file.resolve(), *map(str, arguments)
        subprocess.run(command, cwd=checkout, env=os.environ | {"PYTHONPATH": "src"}, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logs", type=int, default=100, help="of each format, of 1,000 entries")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--keep", type=Path)
    add_tiny(parser, logs=2, seed=0)
    given, failures = parser.parse_args(), 0
    if given.keep:
        write("pair_writer.py", 5, given.keep / "format-5.pairs.xz")
    with tempfile.TemporaryDirectory() as scratch:
        for version in RELEASES:
            file = Path(given.keep or scratch, f"format-{version}.histories.xz")
            write("writer.py", version, file, given.seed, given.logs)
            for history in replay.read(file):
                try:
                    replay.check(history)
                except Exception as error:
                    failures += 1
                    print(f"format {version}, seed {history.seed}: {error!r:.1000}", flush=True)
    print(
        json.dumps({"logs": given.logs * len(RELEASES), "failures": failures, "seed": given.seed})
    )
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
