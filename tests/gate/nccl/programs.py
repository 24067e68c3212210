"""The programs that stand for NCCL and for another profiler, and the calls recorded from NCCL.

`bench/run nccl --source FOLDER --record` makes a recording: the first rank's calls, in the rig's
check of sums on four servers.
"""

import gzip
import os
import subprocess
import tempfile
from pathlib import Path

from hocket.gate.nccl.library import LIBRARY

HERE = Path(__file__).parent
RECORDINGS = HERE / "recordings"
SANITIZERS = "-g", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"


def _library(source, target, *flags):
    command = ["cc", "-O2", "-shared", "-fPIC", f"-I{LIBRARY.parent}", HERE / source, *flags]
    subprocess.run([*command, "-o", target], check=True)


def recorder(target, *flags):
    _library("recorder.c", target, *flags)


def replayer(folder, *flags):
    _library("replay.c", folder / "libreplay.so", "-ldl", *flags)
    subprocess.run(["cc", *flags, folder / "libreplay.so", "-o", folder / "replay"], check=True)
    return folder / "replay"


def keep_recording(calls, target):
    target.write_bytes(gzip.compress(calls.read_bytes(), mtime=0))


def recording(version):
    return gzip.decompress((RECORDINGS / f"{version}.gz").read_bytes()).decode()


def variables(folder, library=LIBRARY, version=22809, proved="any"):
    own = {"HOCKET_TAP": str(folder), "HOCKET_TAP_FOR": proved, "VERSION": str(version)}
    return {"PATH": os.defpath, "LD_LIBRARY_PATH": str(library.parent), **own}


def cost():
    """Processor time, with warm caches."""
    calls = recording(max(RECORDINGS.iterdir()).stem)
    with tempfile.TemporaryDirectory() as name:
        command, env = [replayer(Path(name)), "200"], variables(name)
        round_s = float(subprocess.check_output(command, input=calls, env=env, text=True))
    tasks = sum(line.startswith(("collective", "p2p")) for line in calls.splitlines())
    return {
        "ns_a_call": round(1e9 * round_s / calls.count("\n"), 1),
        "us_a_collective": round(1e6 * round_s / tasks, 2),
    }
