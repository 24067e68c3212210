"""Compiles the tap. Installing Hocket does that, and so does running this module."""

import os
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

LIBRARY = Path(__file__).absolute().with_name("libnccl-profiler.so")

# It is linked to no C library, so that it loads beside that of any image, however old.
_PORTABLE = "-nostdlib", "-U_FORTIFY_SOURCE", "-lgcc"
_FLAGS = "-std=gnu11", "-O2", "-fPIC", "-shared", "-fvisibility=hidden", "-Wl,-z,nodelete"


def compile_tap(target: Path = LIBRARY, flags: Sequence[str] = _PORTABLE) -> str:
    """Returns why it could not. Running jobs keep the library that they have loaded."""
    compiler = shlex.split(os.environ.get("CC") or "cc")
    sources = sorted(map(str, LIBRARY.parent.glob("*.c")))
    try:
        with tempfile.TemporaryDirectory(dir=target.parent) as folder:
            made = Path(folder, target.name)
            command = [*compiler, *_FLAGS, *sources, *flags, "-o", str(made)]
            subprocess.run(command, check=True, capture_output=True, text=True)
            made.chmod(0o755)
            made.replace(target)
    except OSError as error:
        return f"{error.filename}: {error.strerror}"
    except subprocess.CalledProcessError as error:
        return str(error.stderr).strip() or str(error)
    return ""


if __name__ == "__main__" and (why := compile_tap()):
    sys.exit(f"The tap for NCCL was not compiled, so jobs run without it: {why}")
