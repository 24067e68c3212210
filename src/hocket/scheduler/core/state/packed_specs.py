"""Specs of jobs that are not placed, kept as MessagePack, in half the memory of the objects.

Most of a long queue is not looked at for hours. Code that does look at a job reads its spec several
times in a row, so the latest few are also kept as objects.
"""

from msgspec import Struct, msgpack
from msgspec.structs import astuple

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.unchecked import twin_of

KEPT_UNPACKED = 16
LARGEST_JOB_BYTES = 4_000  # larger ones would take long to unpack, and gain more by interning

STORED_SPEC = twin_of(JobSpec)
_ENCODER, _DECODER = msgpack.Encoder(), msgpack.Decoder(STORED_SPEC)
_unpacked: dict[bytes, JobSpec] = {}


class _Pool(Struct, gc=False):
    pool: str | None = None


_decode_pool = msgpack.Decoder(_Pool).decode


def pool_in(stored: JobSpec | bytes) -> str | None:
    """The one that it names, at a tenth of the cost of unpacking."""
    return (_decode_pool(stored) if isinstance(stored, bytes) else stored).pool


def pack(spec: JobSpec) -> bytes:
    packed = bytes(memoryview(_ENCODER.encode(spec)))  # a copy, without the encoder's spare room
    _keep(packed, spec)
    return packed


def unpack(packed: bytes) -> JobSpec:
    return _unpacked.get(packed) or _keep(packed, JobSpec(*astuple(_DECODER.decode(packed))))


def _keep(packed: bytes, spec: JobSpec) -> JobSpec:
    if len(_unpacked) >= KEPT_UNPACKED:
        _unpacked.clear()
    _unpacked[packed] = spec
    return spec
