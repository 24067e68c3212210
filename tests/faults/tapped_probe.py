"""A probe with no gate. It tells a tap of its bursts, as a job's NCCL would, and its shim holds it.

A hold is over in milliseconds, so the probe itself strikes during one: if `strike-KEY` is among the
records, it stops the processes that are listed there, and renames that to `struck-KEY`.
"""

import json
import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

from hocket.gate import tap_writer
from hocket.gate.channel import TIMING_BYTES, open_channel, unpack_timing
from hocket.gate.tap_file import FOLDER_VARIABLE, Communicator, Transfer
from hocket.gate.tap_writer import TapWriter, now_us
from tests.faults.probe import BURST_SHARE, GBPS, Probe

KEY, COMMUNICATOR = 7, 1


class TappedProbe(Probe):
    def _loop(self) -> None:
        loop_s = self._order.get("loop_ms", 200.0) / 1000
        end_s = time.monotonic() + self._order.get("life_s", 0.0)
        tap, channel = TapWriter(os.environ[FOLDER_VARIABLE]), open_channel()
        tap_writer.time = _Striking(self._strike)
        ranks, number = int(os.environ["WORLD_SIZE"]), 0
        sent_bytes = int(GBPS * 1e9 / 8 * loop_s * BURST_SHARE)
        time.sleep(-time.time() % loop_s)  # so that its ranks keep step, as if they had met
        while self._goes_on(end_s):
            time.sleep(loop_s * (1 - BURST_SHARE))
            number += 1
            tap.describe(Communicator(COMMUNICATOR, self._rank, ranks, number, True))
            arrived_s, ready_us = time.monotonic(), now_us()
            held_us = tap.hold(KEY, ready_us)
            time.sleep(loop_s * BURST_SHARE)
            ends = COMMUNICATOR, self._rank, (self._rank + 1) % ranks
            tap.write(Transfer(KEY, number, *ends, sent_bytes, ready_us, held_us, now_us()))
            if timing := unpack_timing(channel[:TIMING_BYTES]):
                turns = timing._asdict()
                self._write(
                    "Looped",
                    at_s=arrived_s,
                    version=turns.pop("version"),
                    turns=turns if turns["period_ms"] else None,
                    turn_ms=None,
                    hold_ms=held_us / 1000,
                )

    def _strike(self) -> None:
        wish = Path(self._records, f"strike-{self._key}")
        with suppress(FileNotFoundError):
            if self._rank == 0:
                for pid in wish.read_text().split():
                    os.kill(int(pid), signal.SIGSTOP)
                wish.rename(wish.with_name(f"struck-{self._key}"))


class _Striking:
    """The `time` of the tap, which sleeps only in a hold."""

    def __init__(self, strike) -> None:
        self._strike, self.monotonic, self.time_ns = strike, time.monotonic, time.time_ns

    def sleep(self, seconds: float) -> None:
        self._strike()
        time.sleep(seconds)


if __name__ == "__main__":
    TappedProbe(sys.argv[1], json.loads(sys.argv[2])).run()
