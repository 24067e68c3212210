import math
import os
import shutil
import threading
from pathlib import Path

import pytest

from hocket.agent.core.events import TaskId
from hocket.agent.executor import disk
from hocket.agent.shim import logs
from hocket.agent.shim.logs import Log, copy_to_logs
from hocket.agent.telemetry.loops import LoopReader, summarise
from hocket.gate import Loop
from hocket.gate.channel import CHANNEL_BYTES, ring_of, write_loop
from tests.waiting import eventually


def test_a_log_keeps_its_newest_part_at_its_true_offsets(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(logs, "SEGMENT_BYTES", 1 << 16)
    output = os.urandom(1 << 20)
    (tmp_path / "output").write_bytes(output)
    with (tmp_path / "output").open("rb") as source:
        copy_to_logs({0: source.fileno()}, folder := tmp_path / "log", {})

    kept, offset = b"", 0
    while (chunk := Log(folder).read(offset, 50_000))[1]:
        kept, offset = kept + chunk[1], chunk[0] + len(chunk[1])
    assert kept == output[-logs.SEGMENTS << 16 :]
    assert Log(folder).read(-10, 100) == (len(output) - 10, output[-10:], len(output))
    assert Log(folder).read(2**62, 100) == (2**62, b"", len(output))
    assert Log(tmp_path / "none").read(-10, 100) == (0, b"", 0)


def test_a_log_goes_on_after_its_folder_is_wiped(tmp_path: Path) -> None:
    source, sink = os.pipe()
    copier = threading.Thread(
        target=copy_to_logs, args=({0: source}, folder := tmp_path / "log", {})
    )
    copier.start()
    os.write(sink, b"before")
    eventually(lambda: Log(folder).read(0, 100)[1])
    shutil.rmtree(folder)
    os.write(sink, b"after")
    os.close(sink)
    copier.join()
    assert Log(folder).read(0, 100) == (6, b"after", 11)


def test_the_oldest_logs_are_pruned_unless_in_use(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(disk, "KEPT_LOGS", 2)
    data = disk.AgentDisk(tmp_path)
    folders = [data.log_folder(TaskId(str(job), 1)) for job in range(5)]
    for age, folder in enumerate(folders):
        folder.mkdir(parents=True)
        os.utime(folder, (0, 100 - age))
    data.prune_logs(in_use={folders[4]})
    assert [folder.exists() for folder in folders] == [True, True, False, False, True]


def test_only_new_sound_loops_of_the_newest_plan_are_reported() -> None:
    loop = Loop(
        0, 2, 5000, compute_ms=9e3, hold_ms=1, burst_ms=40, drift_ms=0, skips=1, sent_bytes=8
    )
    memory = bytearray(CHANNEL_BYTES)
    for each in (
        loop,
        loop._replace(number=255, version=1),
        loop._replace(number=257, compute_ms=50),
        loop._replace(number=258, compute_ms=60, burst_ms=30),
        loop._replace(number=259, burst_ms=math.nan),
    ):
        write_loop(ring_of(memory), each)
    reader = LoopReader()
    report = summarise(TaskId("1", 1), reader.new_loops(bytes(memory))).report
    assert (report.loops, report.compute_ms, report.compute_sd_ms) == (2, 55, 5)
    assert (report.burst_ms, report.fastest_burst_ms, report.skips) == (35, 30, 2)
    assert reader.new_loops(bytes(memory)) == []
    assert reader.new_loops(bytes(memory[:100])) == []
