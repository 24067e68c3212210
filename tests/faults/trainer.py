"""The programs of a training: `trainer PART RECORDS ORDER`, for one of the `PARTS`.

The trainer is a probe that behaves as frameworks do: when it is interrupted it saves, and exits
with 0. It has finished only once its schedule has made the file that the order names, so no race
depends on the machine's speed. The other parts write down that they ran, and judge nothing.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from hocket.gate.stops import Stops
from tests.faults.probe import HUNG_UP, LINGER_EVERY_S, Probe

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
        if self._may_finish():
            self._is_leaving = True
            self._write("Finished")
            self._save()
        return True

    def _may_finish(self) -> bool:
        return Path(self._records, self._training["until"]).exists()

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


class ParkingTrainer(Trainer):
    """It saves and parks when it is asked. A signal ends it, as if it had no handler."""

    def _announce(self) -> None:
        """It registers before it has a handler, or it could be taken for one that saves on that."""
        super()._announce()
        ranks = self._order.get("servers", 1)
        self._peer = self._meet() if ranks > 1 else None
        self._declines = self._rank == ranks - 1 and self._training.get("declines")
        self._stops = Stops(self._any_of)
        if self._declines == "objection":
            self._stops.set_objection("it keeps state outside its checkpoint; name that")

    def _loop(self) -> None:
        try:
            super()._loop()
        except (ConnectionError, IndexError):
            self._exit(HUNG_UP)

    def _meet(self) -> socket.socket:
        path = f"peer-{self._key}.{self._attempt}"
        if self._rank == 0:
            return socket.create_server(path, family=socket.AF_UNIX).accept()[0]
        while (peer := socket.socket(socket.AF_UNIX)).connect_ex(path):
            time.sleep(HOP_EVERY_S)
        return peer

    def _any_of(self, flag: bool) -> bool:
        if not self._peer:
            return flag
        self._peer.send(bytes([flag]))
        return bool(self._peer.recv(1)[0]) or flag

    def _may_finish(self) -> bool:
        return self._any_of(super()._may_finish())

    def _goes_on(self, end_s: float) -> bool:
        self._saving_s = 0.0
        self._stops.save_if_asked(self._save_and_stay)
        if self._saving_s:
            self._write("Unparked", since_s=self._saving_s)
        return super()._goes_on(end_s)

    def _save_and_stay(self) -> None:
        self._saving_s = time.monotonic()
        time.sleep(self._order.get("save_s", 0.0))
        file = "/dev/full" if self._declines == "save" else f"checkpoint-{self._key}"
        Path(self._records, file).write_text(self._name)
        self._write("Saved")

    def _warned(self, number: int, _: object) -> None:
        self._write("Signalled")
        self._exit(128 + number)


def train(records: str, order: dict[str, Any]) -> None:
    (ParkingTrainer if order["training"].get("parks") else Trainer)(records, order).run()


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
        file.write(b"\t%b\n" % json.dumps(record).encode())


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
    "train": train,
    "evaluate": partial(note, "evaluated"),
    "publish": partial(note, "published"),
    "keep": partial(note, "kept"),
    "monitor": monitor,
    "wrap": wrap,
}

if __name__ == "__main__":
    PARTS[sys.argv[1]](sys.argv[2], json.loads(sys.argv[3]))
