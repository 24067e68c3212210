"""Just enough of NCCL's and CUDA's C interfaces for the rig's jobs. Arrays are of float32."""

import ctypes
import os
from collections.abc import Callable, Iterable
from ctypes import byref, c_int, c_size_t, c_void_p
from functools import cache

import numpy

from hocket.gate.trial.meeting import gather

Array = numpy.ndarray
_FLOAT32, _SUM = 7, 0


class _UniqueId(ctypes.Structure):
    _fields_ = (("data", ctypes.c_ubyte * 128),)


@cache
def _library() -> ctypes.CDLL:
    return ctypes.CDLL("libnccl.so.2", ctypes.RTLD_GLOBAL)


def _call(name: str, *arguments: object) -> None:
    plain = [c_void_p(it.ctypes.data) if isinstance(it, Array) else it for it in arguments]
    if error := getattr(_library(), name)(*plain):
        raise RuntimeError(f"{name} gave error {error}")


@cache
def _stream() -> c_void_p:
    _call("cudaStreamCreateWithFlags", byref(stream := c_void_p()), 1)
    return stream


def synchronize() -> None:
    _call("cudaStreamSynchronize", _stream())


def captured(work: Callable[[], object]) -> Callable[[], None]:
    """A function that replays the work from a graph."""
    _call("cudaStreamBeginCapture", _stream(), 0)
    work()
    _call("cudaStreamEndCapture", _stream(), byref(graph := c_void_p()))
    return lambda: _call("cudaGraphLaunch", graph, _stream())


class Communicator:
    def __init__(self, handle: c_void_p) -> None:
        self._handle = handle
        _call("ncclCommUserRank", handle, byref(rank := c_int()))
        _call("ncclCommCount", handle, byref(ranks := c_int()))
        self.rank, self.ranks = rank.value, ranks.value

    @classmethod
    def of_the_job(cls) -> "Communicator":
        rank, name = int(os.environ["RANK"]), _UniqueId()
        _call("cudaSetDevice", int(os.environ["LOCAL_RANK"]))
        if rank == 0:
            _call("ncclGetUniqueId", byref(name))
        names = gather(list(name.data))
        name.data[:] = names[0]
        _call("ncclCommInitRank", byref(handle := c_void_p()), len(names), name, rank)
        return cls(handle)

    def split(self, colour: int) -> "Communicator":
        _call("ncclCommSplit", self._handle, colour, self.rank, byref(handle := c_void_p()), None)
        return Communicator(handle)

    def all_reduce(self, data: Array, out: Array) -> None:
        self._issue("ncclAllReduce", data, out, c_size_t(data.size), _FLOAT32, _SUM)

    def reduce_scatter(self, data: Array, part: Array) -> None:
        self._issue("ncclReduceScatter", data, part, c_size_t(part.size), _FLOAT32, _SUM)

    def all_gather(self, part: Array, out: Array) -> None:
        self._issue("ncclAllGather", part, out, c_size_t(part.size), _FLOAT32)

    def broadcast(self, data: Array, root: int) -> None:
        self._issue("ncclBroadcast", data, data, c_size_t(data.size), _FLOAT32, root)

    def all_to_all(self, sent: Iterable[Array], received: Iterable[Array]) -> None:
        _call("ncclGroupStart")
        for name, parts in ("ncclSend", sent), ("ncclRecv", received):
            for peer, part in enumerate(parts):
                self._issue(name, part, c_size_t(part.size), _FLOAT32, peer)
        _call("ncclGroupEnd")

    def _issue(self, name: str, *arguments: object) -> None:
        _call(name, *arguments, self._handle, _stream())
