"""Runs a job's ranks on loopback, with the tap as a shim would give it.

NCCL takes ranks with different NCCL_HOSTIDs for different servers, and joins them by its sockets.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

from hocket.gate.nccl.library import LIBRARY
from hocket.gate.tap_file import ANY_NCCL, FOLDER_VARIABLE, LIBRARIES_VARIABLE, TapReader, Transfer
from hocket.gate.tap_paths import NCCL_VARIABLE, with_taps

LONGEST_RUN_S = 400
ON_LOOPBACK = {"NCCL_SOCKET_IFNAME": "lo", "NCCL_IB_DISABLE": "1", "NCCL_NVLS_ENABLE": "0"}
WITHOUT_A_GPU = {
    **{"NCCL_PROTO": "^LL128", "NCCL_PAT_ENABLE": "0", "NCCL_P2P_DISABLE": "1"},
    **{"NCCL_RAS_ENABLE": "0", "OPENBLAS_NUM_THREADS": "1"},
}


class Result(NamedTuple):
    last_lines: list[str]  # by rank
    transfers: list[Transfer]
    libraries: set[str]  # that were tapped

    @property
    def values(self) -> list[Any]:
        return [*map(json.loads, self.last_lines)]


def job(name: str) -> list[str]:
    return [sys.executable, "-m", "bench.nccl.jobs", name]


def run(command: Sequence[str], server_of: Sequence[int], variables: Mapping[str, str]) -> Result:
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        with socket.create_server(("127.0.0.1", 0)) as spare:
            port = spare.getsockname()[1]
        common = {
            **{"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": port, "WORLD_SIZE": len(server_of)},
            **{FOLDER_VARIABLE: folder, LIBRARIES_VARIABLE: ANY_NCCL, **ON_LOOPBACK},
            **{NCCL_VARIABLE: LIBRARY.parent, "RIG_GPUS": server_of.count(0)},
        }
        ranks = []
        for rank, server in enumerate(server_of):
            own = {"RANK": rank, "LOCAL_RANK": server_of[:rank].count(server)}
            own["NCCL_HOSTID"] = f"server{server}"
            env = {
                name: str(it) for name, it in {**os.environ, **common, **own, **variables}.items()
            }
            ranks.append(subprocess.Popen(command, env=with_taps(env), stdout=subprocess.PIPE))
            stack.callback(ranks[-1].kill)
        outputs = [each.communicate(timeout=LONGEST_RUN_S)[0].decode() for each in ranks]
        if any(each.returncode for each in ranks):
            raise RuntimeError(f"ranks ended with {[it.returncode for it in ranks]}:\n{outputs}")
        taps = [stack.enter_context(TapReader(it, os.getuid())) for it in Path(folder).iterdir()]
        transfers = [transfer for tap in taps for transfer in tap.new_transfers()]
        last_lines = [output.splitlines()[-1] for output in outputs]
        return Result(last_lines, transfers, {tap.library for tap in taps})
