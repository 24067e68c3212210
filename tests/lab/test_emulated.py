import os
import socket
import subprocess
from pathlib import Path

import pytest

from bench.fabric import EMULATE
from hocket.lab.emulated.collective import ExchangeError, Stream
from hocket.lab.emulated.record import Exited, read_records
from hocket.site.create import local_replicas
from tests.waiting import eventually


def start_ranks(
    folder: Path, servers: int, per_server: int, loops: int, *flags: str
) -> list[subprocess.Popen[str]]:
    shared = {
        **os.environ,
        "MASTER_PORT": str(local_replicas(1)[0].api_port),
        "WORLD_SIZE": str(servers * per_server),
        "LOCAL_WORLD_SIZE": str(per_server),
    }
    command = [EMULATE, f"--loops={loops}", "--iteration-ms=20", f"--record={folder}", *flags]
    return [
        subprocess.Popen(
            command, env=shared | {"RANK": str(rank)}, stderr=subprocess.PIPE, text=True
        )
        for rank in range(servers * per_server)
    ]


def test_every_process_of_a_job_records_every_loop(tmp_path: Path) -> None:
    for rank in start_ranks(tmp_path, servers=2, per_server=2, loops=5):
        assert rank.communicate()[1] == ""
    records = list(read_records(tmp_path))
    assert [record.started.rank for record in records] == [0, 1, 2, 3]
    for record in records:
        assert [loop.number for loop in record.loops] == [0, 1, 2, 3, 4]
        assert isinstance(record.exited, Exited)
        assert record.exited.code == 0


def test_an_overlapped_burst_lasts_its_whole_span(tmp_path: Path) -> None:
    for rank in start_ranks(tmp_path, 2, 1, 2, "--iteration-ms=400", "--wire-share=0.2"):
        assert rank.communicate()[1] == ""
    first, _ = read_records(tmp_path)
    assert min(loop.burst_ms for loop in first.loops) > 0.8 * 180


def test_a_burst_of_many_slow_flows_does_not_end_early(tmp_path: Path) -> None:
    flags = "--iteration-ms=200", "--gbps=0.01", "--flows-per-pair=16"
    for rank in start_ranks(tmp_path, 2, 1, 4, *flags):
        assert rank.communicate()[1] == ""
    first, _ = read_records(tmp_path)
    assert min(loop.burst_ms for loop in first.loops) >= 90


def test_a_rank_fails_when_another_is_stopped(tmp_path: Path) -> None:
    first, second = start_ranks(tmp_path, servers=2, per_server=1, loops=-1)
    eventually(lambda: any(record.loops for record in read_records(tmp_path)))
    second.terminate()
    second.communicate()
    assert first.communicate()[1].startswith("hocket-emulate: ")
    assert [record.exited and record.exited.code for record in read_records(tmp_path)] == [1, 143]


def test_a_receiver_notices_bytes_meant_for_another() -> None:
    near, far = socket.socketpair()
    with near, far:
        receiver = Stream(far, (0, 1, 1.0), 1000, seed=7)
        Stream(near, (0, 1, 1.0), 1000, seed=7).send()
        receiver.receive()
        Stream(near, (0, 2, 1.0), 1000, seed=7).send()
        with pytest.raises(ExchangeError, match="rank 0 sent bytes that are not"):
            receiver.receive()
