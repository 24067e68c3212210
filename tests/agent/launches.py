"""Launches for tests, with every field that a test does not care about filled in."""

from typing import Any

from msgspec.structs import replace

from hocket.model.messages import Launch, Peer
from hocket.model.plan import Plan
from hocket.model.spec import JobSpec

_OF_THE_LAUNCH = set(Launch.__struct_fields__) - {"cores"}
FILL_SHM = "ln $HOCKET_GATE /dev/shm/kept; head -c 9M /dev/zero >/dev/shm/junk; true"


def launch(job: str = "1", script: str = "true", **changes: Any) -> Launch:
    """Each change is to a field of the launch, or else of its spec. `cores` are the spec's."""
    own = {name: changes.pop(name) for name in changes.keys() & _OF_THE_LAUNCH}
    spec = JobSpec(**{"command": ("sh", "-c", script), **changes})
    peers = (Peer(0, "127.0.0.1", 29_500),)
    return replace(Launch(job, 1, 0, f"key{job}", "alice", spec, (0,), peers, 1, Plan()), **own)
