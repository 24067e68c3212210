"""How soon an array of 10,000 is acknowledged, on a real cluster of three replicas."""

import secrets
import tempfile
import time
from pathlib import Path

from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.arrays import MOST_ELEMENTS, element_id

ARRAYS = 6
PATIENCE_S = 120.0


def array_ack_s(tiny: bool = False) -> float:
    """The slowest of several, each from a new connection, while the earlier ones run and wait."""
    users = [f"user{number}" for number in range(1 if tiny else ARRAYS)]
    folder = Path(tempfile.mkdtemp(prefix="hocket-arrays"))
    with Lab(lab_cluster(2, 1), folder, loopback=True, users=users) as lab:
        acks_s = []
        for user in users:
            with lab.client(user) as client:
                acks_s.append(_submit_and_check(client))
    return round(max(acks_s), 3)


def _submit_and_check(client: Client) -> float:
    command = "sh", "-c", f"echo {(word := secrets.token_hex(8))} $HOCKET_ARRAY_INDEX"
    began_s = time.monotonic()
    array = client.submit(JobSpec(command, array=f"1-{MOST_ELEMENTS}%2")).job
    ack_s = time.monotonic() - began_s
    counts, last = client.status(array).array or {}, element_id(array, MOST_ELEMENTS)
    client.wait(first := element_id(array, 1), PATIENCE_S)
    printed = b"".join(page.data for page in client.read_log(first)).decode().split()
    found = sum(counts.values()), client.status(last).state, printed
    if found != (MOST_ELEMENTS, "queued", [word, "1"]):
        raise AssertionError(f"array {array} is not as it was submitted: {found}")
    return ack_s
