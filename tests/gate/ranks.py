"""Runs a program of this folder as every rank of a job, with a gate file and no agent."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from hocket.gate.channel import CHANNEL_BYTES, CHANNEL_VARIABLE
from tests.gate.ports import kept_port


def run_ranks(
    program: str,
    *arguments: str,
    servers: int,
    per_server: int = 1,
    on_accelerator: bool = False,
    places: Sequence[int] = (),
) -> dict[str, Any]:
    """The JSON that the first rank prints. `places` has each rank's server, if not as planned."""
    command = [sys.executable, str(Path(__file__).parent / program), *arguments]
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        shared = os.environ | {
            "HOCKET_SERVERS": ",".join(map(str, range(servers))),
            "MASTER_ADDR": "127.0.0.1",
            "MASTER_PORT": stack.enter_context(kept_port()),
            "WORLD_SIZE": str(servers * per_server),
            "OMP_NUM_THREADS": "1",
            "CUDA_VISIBLE_DEVICES": "0" if on_accelerator else "",
            "NCCL_SOCKET_IFNAME": "lo",
        }

        def environment(rank: int) -> dict[str, str]:
            server = str(places[rank] if places else rank // per_server)
            (folder / server).write_bytes(bytes(CHANNEL_BYTES))
            ours = {"HOCKET_SERVER": server, "NCCL_HOSTID": server, "RANK": str(rank)}
            return shared | ours | {CHANNEL_VARIABLE: str(folder / server)}

        first, *others = map(environment, range(servers * per_server))
        for variables in others:
            stack.callback(stack.enter_context(subprocess.Popen(command, env=variables)).kill)
        return dict(json.loads(subprocess.check_output(command, env=first)))


def agreement(reported: Sequence[float], counted: Sequence[float]) -> float:
    """The share of the bytes that both put in the same place. Too many are as bad as too few."""
    return sum(map(min, reported, counted)) / max(sum(reported), sum(counted))
