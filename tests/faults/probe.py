"""The job that the fault runs submit: `probe RECORDS ORDER`. It loops through the real gate.

It sends no bytes, and imports only the standard library, so that ten thousand of them are cheap.
It locks a file for each of its slots, and one for its attempt. The kernel keeps such a lock until
the process and all its children are dead, and through any pause. So a process that cannot get one
has proof that it overlaps another.
"""

import fcntl
import json
import os
import resource
import signal
import sys
import time
from pathlib import Path
from typing import Any, NoReturn

from hocket.gate import Gate
from hocket.gate.channel import RINGS
from tests.faults.clock import SteppedClock

BURST_SHARE = 0.4
GBPS = 0.1
LINGER_EVERY_S = 0.1
LOCKS_LIMIT = 10
HUNG_UP = 2  # an exit code that excuses no failure


class Probe:
    def __init__(self, records: str, order: dict[str, Any]) -> None:
        self._records, self._order = records, order
        self._key = "_".join(filter(None, map(os.getenv, ("HOCKET_KEY", "HOCKET_ARRAY_INDEX"))))
        self._attempt, self._rank, self._server = map(
            _number, ("HOCKET_ATTEMPT", "RANK", "HOCKET_SERVER")
        )
        self._name = f"{self._server}.{os.getpid()}.{time.monotonic_ns()}"
        append = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        self._file = os.open(f"{records}/processes-{self._server}.jsonl", append)

    def run(self) -> NoReturn:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGHUP])
        if self._order.get("unmarked"):
            resource.setrlimit(LOCKS_LIMIT, (0, 0))
        self._announce()
        if self._order.get("orphan") and os.fork() == 0:
            self._linger()
        signal.signal(signal.SIGTERM, self._warned)
        if self._order.get("srun"):  # which hangs up its other steps if it loses one
            signal.signal(signal.SIGHUP, lambda *_: self._exit(HUNG_UP))
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM, signal.SIGHUP])
        if self._order.get("mute"):
            os.environ["LOCAL_RANK"] = str(RINGS)  # a gate with no ring reports nothing
        if self._rank or not self._order.get("uneven"):
            self._loop()
        self._exit(int(self._attempt <= self._order.get("failures", 0)))

    def _warned(self, number: int, _: object) -> None:
        if not self._order.get("stoppable"):
            self._exit(1 if self._order.get("time_limit_s") else 128 + number)
        self._write("Signalled")
        if not self._order.get("deaf"):
            self._save()

    def _save(self) -> NoReturn:
        time.sleep(self._order.get("save_s", 0.0))
        fault = self._order.get("save_fault")
        if fault == "crash" and self._rank == _number("WORLD_SIZE") - 1:
            self._exit(1)
        if fault != "nothing":
            Path(self._records, f"checkpoint-{self._key}").write_text(self._name)
            self._write("Saved")
        self._exit(0)

    def _announce(self) -> None:
        slots = _numbers("HOCKET_SLOTS")
        if _number("LOCAL_WORLD_SIZE") > 1:
            slots = [slots[_number("LOCAL_RANK")]]
        ranks = Path(self._records, "locks", f"job-{self._key}")
        ranks.mkdir(exist_ok=True)
        self._lock(f"{ranks.name}/{self._attempt}.{self._rank}", fcntl.LOCK_EX)
        self._write(
            "Started",
            key=self._key,
            job=os.environ["HOCKET_JOB"],
            attempt=self._attempt,
            rank=self._rank,
            server=self._server,
            servers=_numbers("HOCKET_SERVERS"),
            slots=slots,
            pid=os.getpid(),
            changed=self._order.get("changed", False),
            occupied=[n for n in slots if not self._lock(f"{self._server}.{n}", fcntl.LOCK_EX)],
            survivors=[
                attempt
                for rank in ranks.iterdir()
                if (attempt := int(rank.stem)) < self._attempt
                and not self._lock(f"{ranks.name}/{rank.name}", fcntl.LOCK_SH)
            ],
        )

    def _lock(self, name: str, how: int) -> bool:
        descriptor = os.open(f"{self._records}/locks/{name}", os.O_RDWR | os.O_CREAT)
        try:
            fcntl.flock(descriptor, how | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def _loop(self) -> None:
        loop_s = self._order.get("loop_ms", 200.0) / 1000
        end_s = time.monotonic() + self._order.get("life_s", 0.0)
        gate = Gate(SteppedClock(self._records, f"server{self._server}"))
        while self._goes_on(end_s):
            time.sleep(loop_s * (1 - BURST_SHARE))
            arrived_s = time.monotonic()
            with gate.burst(GBPS * 1e9 / 8 * loop_s * BURST_SHARE):
                time.sleep(loop_s * BURST_SHARE)
            loop, turns = gate.last_loop, gate.timing._asdict()
            assert loop
            self._write(
                "Looped",
                at_s=arrived_s,
                version=turns.pop("version"),
                turns=turns if turns["period_ms"] else None,
                turn_ms=loop.began_ms - loop.drift_ms if loop.took_turn else None,
                hold_ms=loop.hold_ms,
            )

    def _goes_on(self, end_s: float) -> bool:
        return time.monotonic() < end_s

    def _linger(self) -> NoReturn:
        """Runs on as an orphan: in its own session, with no environment, ignoring warning
        signals.
        """
        os.setsid()
        os.environ.clear()
        if os.fork():
            os._exit(0)
        while True:
            self._write("Lingered")
            time.sleep(LINGER_EVERY_S)

    def _exit(self, code: int) -> NoReturn:
        self._write("Exited", code=code)
        os._exit(code)

    def _write(self, kind: str, **fields: object) -> None:
        record = {"type": kind, "process": self._name, "at_s": time.monotonic(), **fields}
        os.write(self._file, b"\t%b\n" % json.dumps(record).encode())  # as `RecordFile` does


def _number(variable: str) -> int:
    return int(os.environ[variable])


def _numbers(variable: str) -> list[int]:
    return [int(part) for part in os.environ[variable].split(",") if part]


if __name__ == "__main__":
    Probe(sys.argv[1], json.loads(sys.argv[2])).run()
