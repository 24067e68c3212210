"""The programs of a training: `trainer PART RECORDS ORDER`, for one of the `PARTS`.

The trainer is a probe that behaves as frameworks do: when it is interrupted it saves, and exits
with 0. It has finished only once its schedule has made the file that the order names, so no race
depends on the machine's speed. The other parts write down that they ran, and judge nothing.
"""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from tests.faults.probe import LINGER_EVERY_S, Probe

HOP_EVERY_S = 0.05


class Trainer(Probe):
    def __init__(self, records: str, order: dict[str, Any]) -> None:
        super().__init__(records, order)
        self._training = order["training"]
        self._word = Path(records, f"word-{self._key}.{self._attempt}")  # in place of an all-reduce
        self._is_leaving = False

    def _goes_on(self, end_s: float) -> bool:
        if self._training.get("follows") and self._word.exists():
            self._leave()
        if Path(self._records, self._training["until"]).exists():
            self._is_leaving = True
            self._write("Finished")
            self._save()
        return True

    def _warned(self, number: int, _: object) -> None:
        self._write("Signalled")
        if not (self._is_leaving or self._order.get("deaf")):
            self._word.touch()
            self._leave()

    def _leave(self) -> NoReturn:
        self._is_leaving = True
        self._save()

    def _linger(self) -> NoReturn:
        leftover = self._training.get("leftover")
        while leftover == "hopping":
            os.setsid()
            self._write("Lingered")
            time.sleep(HOP_EVERY_S)
            if os.fork():
                os._exit(0)
        while leftover == "paused":
            self._write("Lingered")
            os.kill(os.getpid(), signal.SIGSTOP)
        super()._linger()


def note(what: str, records: str, _: dict[str, Any]) -> None:
    record = {
        "type": "Aside",
        "what": what,
        "at_s": time.monotonic(),
        "key": os.environ["HOCKET_KEY"],
        "attempt": int(os.environ["HOCKET_ATTEMPT"]),
        "server": int(os.environ["HOCKET_SERVER"]),
        "slots": [int(slot) for slot in os.environ["HOCKET_SLOTS"].split(",")],
    }
    with Path(records, "asides.jsonl").open("ab", buffering=0) as file:
        file.write(json.dumps(record).encode() + b"\n")


def monitor(records: str, order: dict[str, Any]) -> NoReturn:
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, signal.SIG_IGN)
    while True:
        note("monitored", records, order)
        time.sleep(LINGER_EVERY_S)


def wrap(records: str, order: dict[str, Any]) -> None:
    subprocess.run(command("train", records, json.dumps(order)), check=True)
    note("published", records, order)


def command(part: str, records: str, order: str) -> tuple[str, ...]:
    return sys.executable, "-S", "-m", "tests.faults.trainer", part, records, order


PARTS: dict[str, Callable[[str, dict[str, Any]], None]] = {
    "train": lambda records, order: Trainer(records, order).run(),
    "evaluate": partial(note, "evaluated"),
    "publish": partial(note, "published"),
    "monitor": monitor,
    "wrap": wrap,
}

if __name__ == "__main__":
    PARTS[sys.argv[1]](sys.argv[2], json.loads(sys.argv[3]))
