"""Runs with the packed 0.5 first on its path, and has its own `main` open many snapshots of 0.4."""

import io
import runpy
import sys
from types import SimpleNamespace
from unittest.mock import patch

from msgspec import msgpack


def opened(snapshot):
    streams = {"stdin": SimpleNamespace(buffer=io.BytesIO(msgpack.encode(([snapshot], []))))}
    streams["stdout"] = SimpleNamespace(buffer=(made := io.BytesIO()))
    with patch.multiple(sys, **streams):
        runpy.run_path(sys.path[1], run_name="__main__")
    return made.getvalue()


if __name__ == "__main__":
    sys.stdout.buffer.write(msgpack.encode([*map(opened, msgpack.decode(sys.stdin.buffer.read()))]))
