"""Real clients of steps, as `hocket exec` is one. Each writes down what came of its step."""

import secrets
import sys
import threading
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from hocket.client import OutcomeUnknown, Refused
from hocket.client.steps import Output, Step, StepLost, StepSpec
from tests.faults import step_probe
from tests.faults.clients import Clients
from tests.faults.records import Exec, RecordFile

PIECES = 5


def run_step(
    clients: Clients, key: str, job: str, pause: Callable[[], object], name: str = ""
) -> Exec:
    """Starts a step, and gives it its input in pieces with a pause before each."""
    name = name or secrets.token_hex(8)
    command = sys.executable, "-S", "-m", step_probe.__name__, str(clients.records), name
    got: dict[str, Any] = {"stdout": (0, 0), "stderr": (0, 0), "outcome": "ended"}
    sent_s = time.monotonic()
    try:
        with clients.operator.start_step(job, StepSpec(command, input=True)) as step:
            threading.Thread(target=_feed, args=(step, name, pause), daemon=True).start()
            for event in step.events():
                if isinstance(event, Output):
                    size, crc = got[event.stream]
                    got[event.stream] = size + len(event.data), zlib.crc32(event.data, crc)
                else:
                    got["code"] = event.code
    except StepLost:
        got["outcome"] = "lost"
    except Refused:
        got["outcome"] = "refused"
    except OutcomeUnknown:
        got["outcome"] = "unknown"
    record = Exec(name, key, sent_s, time.monotonic(), **got)
    RecordFile(clients.records / "steps.jsonl").append(record)
    return record


def _feed(step: Step, name: str, pause: Callable[[], object]) -> None:
    data = step_probe.input_of(name)
    size = len(data) // PIECES
    with suppress(StepLost):  # its reader is told too
        for offset in range(0, len(data), size):
            pause()
            step.write(data[offset : offset + size])
        step.close_input()
