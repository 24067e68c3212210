"""`report_traffic` on real ranks, against what their sockets received."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from hocket.gate.channel import (
    CHANNEL_BYTES,
    CHANNEL_VARIABLE,
    SENT_DESTINATIONS,
    sent_place,
    unpack_sent,
)
from hocket.gate.sent_counter import SentCounter
from tests.gate.ranks import agreement, run_ranks
from tests.installed import needs


@needs("torch")
@pytest.mark.parametrize("places", [(), (2, 0, 1, 2, 0, 1)], ids=["as planned", "in another order"])
def test_every_kind_of_parallelism_is_reported_as_it_was_sent_and_no_result_changes(places) -> None:
    cases = run_ranks("traffic_cases.py", servers=3, per_server=2, places=places)
    assert {"ddp", "hsdp", "tensor", "experts", "pipeline"} < cases.keys()
    assert not {case for case, both in cases.items() if agreement(*both) < 0.98}


@needs("torch")
def test_with_a_bad_file_it_warns_once_and_the_job_goes_on(tmp_path: Path) -> None:
    program = """import torch, torch.testing._internal.distributed.fake_pg
from hocket.gate.pytorch import report_traffic
report_traffic()
store = torch.distributed.HashStore()
torch.distributed.init_process_group("fake", store=store, rank=0, world_size=2)
for _ in range(3): torch.distributed.all_reduce(torch.ones(8))"""
    (channel := tmp_path / "gate").write_bytes(bytes(10))
    job = {CHANNEL_VARIABLE: str(channel), "HOCKET_SERVERS": "3,7", "HOCKET_SERVER": "3"}
    command = [sys.executable, "-c", program]
    ended = subprocess.run(command, env=os.environ | job, capture_output=True, check=True)
    assert ended.stderr.count(b"traffic is not reported") == 1
    assert not any(channel.read_bytes())


def test_the_busiest_destinations_are_listed_and_start_up_is_no_loop() -> None:
    counter = SentCounter(channel := bytearray(CHANNEL_BYTES), 3)
    counter.add([(rank, 1.0) for rank in range(1000)])
    for _ in range(4):
        counter.add([(999, 10.0)], scale=5)
        counter.end_loop()
    counter.write()
    sent = unpack_sent(bytes(channel[sent_place(3)]))
    assert sent
    assert (sent.all_bytes, sent.loop_bytes, sent.by_node_rank[999]) == (1200, 50, 201)
    assert len(sent.by_node_rank) == SENT_DESTINATIONS
