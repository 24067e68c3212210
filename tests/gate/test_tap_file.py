import os

import pytest

from hocket.gate import tap_file
from hocket.gate.tap_file import RECORDS, Communicator, Order, TapReader, Transfer
from hocket.gate.tap_writer import TapWriter, now_us


@pytest.fixture
def writer(tmp_path):
    return TapWriter(str(tmp_path))


@pytest.fixture
def path(tmp_path, writer):
    return next(tmp_path.iterdir())


@pytest.fixture
def reader(path):
    with TapReader(path, os.getuid()) as reader:
        yield reader


def transfer(number):
    return Transfer(7, number, 99, 0, 1, 1000, 10, 0, 20)


def test_every_transfer_is_read_once_over_several_laps(writer, reader):
    read = []
    for number in range(3 * RECORDS):
        writer.write(transfer(number))
        if number % 5000 == 0:
            read += reader.new_transfers()
    assert read + reader.new_transfers() == [*map(transfer, range(3 * RECORDS))]
    assert (reader.lost, reader.library, reader.pid) == (0, "gloo", os.getpid())


def test_a_reader_that_falls_behind_counts_what_it_lost(writer, reader):
    for number in range(2 * RECORDS):
        writer.write(transfer(number))
    read = reader.new_transfers()
    assert read and read == [*map(transfer, range(reader.lost, 2 * RECORDS))]


def test_a_half_written_record_is_read_once_it_is_whole(writer, reader, path):
    writer.write(transfer(0))
    with path.open("r+b", buffering=0) as file:
        whole = os.pread(file.fileno(), tap_file.RECORD.size, tap_file.RECORDS_OFFSET)
        os.pwrite(file.fileno(), bytes(8), tap_file.RECORDS_OFFSET)
        assert reader.new_transfers() == []
        os.pwrite(file.fileno(), whole, tap_file.RECORDS_OFFSET)
    assert reader.new_transfers() == [transfer(0)]


def test_a_communicator_is_listed_once(writer, reader):
    writer.describe(Communicator(99, 0, 4, 1, True))
    writer.describe(latest := Communicator(99, 0, 4, 2, True))
    assert reader.communicators() == [latest]


@pytest.mark.parametrize(
    "contents", [b"", b"\xff" * 4096, os.urandom(tap_file.FILE_BYTES)], ids=len
)
def test_a_spoiled_file_gives_no_transfers(reader, path, contents):
    path.write_bytes(contents)
    assert reader.new_transfers() == []
    assert len(reader.communicators()) <= tap_file.COMMUNICATORS


def test_only_the_job_s_own_tap_file_is_opened(path, tmp_path):
    with pytest.raises(ValueError):
        TapReader(path, os.getuid() + 1)
    (tmp_path / "link").symlink_to(path)
    (tmp_path / "other").write_text("not a tap")
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "second name").hardlink_to(path)
    for name in "link", "other", "pipe", "second name":
        with pytest.raises((OSError, ValueError)):
            TapReader(tmp_path / name, os.getuid())


def test_it_knows_when_the_tap_s_process_has_gone(tmp_path):
    writer = TapWriter(str(tmp_path))
    with TapReader(next(tmp_path.iterdir()), os.getuid()) as reader:
        assert not reader.has_ended()
        del writer
        assert reader.has_ended()


def test_only_a_marker_within_a_window_is_held(writer, reader):
    ready_us = now_us()
    reader.give(Order(7, 10**8, ((ready_us, until_us := ready_us + 60_000),)))
    assert writer.hold(9, ready_us) == 0
    assert ready_us + writer.hold(7, ready_us) >= until_us
    assert writer.hold(7, ready_us + 1) == 0  # it follows no silence
    assert writer.hold(7, ready_us + 10**9) == 0
