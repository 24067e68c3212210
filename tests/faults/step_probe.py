"""The step that the fault runs start: `step_probe RECORDS NAME`. Standard library only.

It copies its input to its output, and every hundredth byte of that to its errors. Its name gives
its exit code. It ignores warnings and leaves an orphan, so only the end of the attempt ends both.
"""

import json
import os
import random
import signal
import sys
import time
import zlib
from typing import NoReturn

LINGER_EVERY_S = 0.2
MOST_BYTES = 400_000  # more than a shim holds
EVERY = 100


def input_of(name: str) -> bytes:
    draws = random.Random(name)
    return draws.randbytes(draws.choice([10, 5000, MOST_BYTES]))


def code_of(name: str) -> int:
    return zlib.crc32(name.encode()) % 100


def main(records: str, name: str) -> NoReturn:
    def write(what: str, echoed_bytes: int = 0) -> None:
        sign = {"at_s": time.monotonic(), "what": what, "echoed_bytes": echoed_bytes}
        os.write(file, b"\t%b\n" % json.dumps(who | sign).encode())

    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    file = os.open(f"{records}/stepped.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    who = {
        "type": "Stepped",
        "name": name,
        "key": os.environ["HOCKET_KEY"],
        "attempt": int(os.environ["HOCKET_ATTEMPT"]),
        "server": int(os.environ["HOCKET_SERVER"]),
        "slots": [int(slot) for slot in os.environ["HOCKET_SLOTS"].split(",")],
    }
    write("started")
    if os.fork() == 0:
        os.setsid()
        os.closerange(0, 3)
        while True:
            write("lingered")
            time.sleep(LINGER_EVERY_S)
    echoed_bytes = 0
    with open(1, "wb") as stdout, open(2, "wb") as stderr:
        while data := os.read(0, 1 << 16):
            for stream, part in (stdout, data), (stderr, data[-echoed_bytes % EVERY :: EVERY]):
                stream.write(part)
                stream.flush()
            write("echoed", echoed_bytes := echoed_bytes + len(data))
    write("exited", echoed_bytes)
    os._exit(code_of(name))


if __name__ == "__main__":
    main(*sys.argv[1:])
