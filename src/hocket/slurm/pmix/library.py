"""The server's side of libpmix, through the part of its C interface that is stable since version 3.

The library calls a `Host` on a thread of its own.
"""

import ctypes
import itertools
import os
from collections.abc import Callable
from ctypes import CFUNCTYPE, POINTER, byref, c_char, c_char_p, c_int, c_size_t, c_uint32, c_void_p
from functools import partial
from queue import SimpleQueue
from typing import Any, Protocol

from hocket.model.errors import HocketError

NAME = "libpmix.so.2"

_SUCCESS, _NOT_FOUND, _NOT_SUPPORTED, _DONE_AT_ONCE = 0, -46, -47, -157
_BOOL, _STRING, _UINT16, _UINT32, _INFO, _ARRAY, _RANK = 1, 3, 13, 14, 24, 39, 40
_LOST_CONNECTION = -61, -103  # since version 4, and in version 3
_WILDCARD = 2**32 - 2
_MOST_CALLBACKS = 64  # room for the table of any version

Answer = Callable[[bytes | None], None]  # none: it has failed


class Host(Protocol):
    def joined(self, rank: int) -> None: ...

    def finalized(self, rank: int) -> None: ...

    def deserted(self, rank: int) -> None:
        """Its program has aborted, or is gone without having finalized."""

    def fence(self, ranks: tuple[int, ...], data: bytes, answer: Answer) -> None: ...

    def fetch(self, rank: int, answer: Answer) -> None: ...


class _Proc(ctypes.Structure):
    _fields_ = (("namespace", c_char * 256), ("rank", c_uint32))


class _Array(ctypes.Structure):
    _fields_ = (("kind", ctypes.c_uint16), ("size", c_size_t), ("items", c_void_p))


class _Data(ctypes.Union):
    _fields_ = (
        ("flag", ctypes.c_bool),
        ("text", c_char_p),
        ("short", ctypes.c_uint16),
        ("number", c_uint32),
        ("array", POINTER(_Array)),
        ("widest", c_void_p * 3),
    )


class _Value(ctypes.Structure):
    _fields_ = (("kind", ctypes.c_uint16), ("data", _Data))


class _Info(ctypes.Structure):
    _fields_ = (("key", c_char * 512), ("flags", c_uint32), ("value", _Value))


_Done = CFUNCTYPE(None, c_int, c_void_p)
_Release = CFUNCTYPE(None, c_void_p)
_Deliver = CFUNCTYPE(None, c_int, c_char_p, c_size_t, c_void_p, _Release, c_void_p)
_Fetched = CFUNCTYPE(None, c_int, c_void_p, c_size_t, c_void_p)
_Procs = POINTER(_Proc)
_OnClient = CFUNCTYPE(c_int, _Procs, c_void_p, _Done, c_void_p)
_OnAbort = CFUNCTYPE(c_int, _Procs, c_void_p, c_int, c_char_p, _Procs, c_size_t, _Done, c_void_p)
_OnFence = CFUNCTYPE(
    c_int, _Procs, c_size_t, c_void_p, c_size_t, c_void_p, c_size_t, _Deliver, c_void_p
)
_OnFetch = CFUNCTYPE(c_int, _Procs, c_void_p, c_size_t, _Deliver, c_void_p)
_Handled = CFUNCTYPE(None, c_int, c_void_p, c_size_t, c_void_p, c_void_p, c_void_p)
_OnEvent = CFUNCTYPE(
    None, c_size_t, c_int, _Procs, c_void_p, c_size_t, c_void_p, c_size_t, _Handled, c_void_p
)
_Registered = CFUNCTYPE(None, c_int, c_size_t, c_void_p)


class Library:
    def __init__(self, host: Host, namespace: str, hostname: str, folder: str) -> None:
        try:
            self._pmix = ctypes.CDLL(NAME, ctypes.RTLD_GLOBAL)  # for its own plugins
        except OSError as error:
            advice = "install PMIx there, or name its folder in LD_LIBRARY_PATH"
            raise HocketError(f"it cannot load the PMIx library ({error}); {advice}") from None
        self._pmix.PMIx_Error_string.restype = c_char_p
        self._host, self._namespace, self._folder = host, namespace.encode(), folder
        self._numbers = itertools.count(1)
        self._lent: dict[int, bytes] = {}  # until the library releases them
        self._fetches: dict[int, Answer] = {}
        self._release = _Release(lambda number: self._lent.pop(number))
        self._statuses = SimpleQueue[int]()
        self._done = _Done(lambda status, _: self._statuses.put(status))
        self._fetched = _Fetched(self._on_fetched)
        self._callbacks = (
            _OnClient(partial(self._on_client, host.joined)),
            _OnClient(partial(self._on_client, host.finalized)),
            _OnAbort(lambda proc, *rest: self._on_client(host.deserted, proc, 0, *rest[-2:])),
            _OnFence(self._on_fence),
            _OnFetch(self._on_fetch),
        )
        table = (c_void_p * _MOST_CALLBACKS)(*(ctypes.cast(it, c_void_p) for it in self._callbacks))
        settings = _infos(_text("srvr.tmpdir", folder), _text("hname", hostname))
        self._call("server_init", table, settings, c_size_t(len(settings)))
        self._lost = _OnEvent(self._on_lost)
        self._registered = _Registered(lambda status, *_: self._statuses.put(status))
        codes = (c_int * len(_LOST_CONNECTION))(*_LOST_CONNECTION)
        self._pmix.PMIx_Register_event_handler(
            codes, c_size_t(len(codes)), None, c_size_t(0), self._lost, self._registered, None
        )
        self._checked("Register_event_handler", self._statuses.get())

    def register(self, hosts: list[str], ranks: list[list[int]], node: int) -> None:
        own, size = ranks[node], sum(map(len, ranks))
        facts = _infos(
            _text("jobid", self._namespace.decode()),
            *(_number(f"{it}.size", size) for it in ("univ", "job", "app", "max")),
            *(_number(f"{it}.size", len(own)) for it in ("local", "node")),
            _number("num.nodes", len(hosts)),
            _number("job.napps", 1),
            _number("nodeid", node),
            _number("lldr", own[0], _RANK),
            _text("lpeers", ",".join(map(str, own))),
            _text("nmap", self._map("regex", ",".join(hosts))),
            _text("pmap", self._map("ppn", ";".join(",".join(map(str, it)) for it in ranks))),
            _text("tmpdir", self._folder),
            _text("nsdir", self._folder),
            _info("tdir.rmclean", _BOOL, flag=True),
            *(_of_a_rank(rank, local, hosts[node], node) for local, rank in enumerate(own)),
        )
        self._await(
            "server_register_nspace", self._namespace, len(own), facts, c_size_t(len(facts))
        )

    def admit(self, rank: int, uid: int, gid: int) -> dict[str, str]:
        """Returns the variables that the task needs."""
        proc, variables = byref(_Proc(self._namespace, rank)), POINTER(c_char_p)()
        self._await("server_register_client", proc, c_uint32(uid), c_uint32(gid), None)
        self._call("server_setup_fork", proc, byref(variables))
        texts = itertools.takewhile(bool, map(variables.__getitem__, itertools.count()))
        return dict(os.fsdecode(text).split("=", 1) for text in texts)

    def fetch(self, rank: int, answer: Answer) -> None:
        """What a task of this node has published, once it has."""
        self._fetches[number := next(self._numbers)] = answer
        proc = byref(_Proc(self._namespace, rank))
        if self._pmix.PMIx_server_dmodex_request(proc, self._fetched, c_void_p(number)):
            self._fetches.pop(number)(None)

    def _map(self, kind: str, text: str) -> str:
        self._call(f"generate_{kind}", text.encode(), byref(found := c_char_p()))
        return (found.value or b"").decode()

    def _call(self, name: str, *arguments: object) -> int:
        return self._checked(name, getattr(self._pmix, f"PMIx_{name}")(*arguments))

    def _await(self, name: str, *arguments: object) -> None:
        if self._call(name, *arguments, self._done, None) == _SUCCESS:
            self._checked(name, self._statuses.get())

    def _checked(self, name: str, status: int) -> int:
        if status not in (_SUCCESS, _DONE_AT_ONCE):
            raise HocketError(
                f"PMIx_{name} failed: {self._pmix.PMIx_Error_string(status).decode()}"
            )
        return status

    def _on_client(
        self, tell: Callable[[int], None], proc: Any, _: int, done: Any, context: int
    ) -> int:
        tell(proc[0].rank)
        return _acknowledge(done, context)

    def _on_lost(self, _: int, __: int, proc: Any, *arguments: Any) -> None:
        if proc and proc[0].namespace == self._namespace:
            self._host.deserted(proc[0].rank)
        handled, context = arguments[-2:]
        handled(_SUCCESS, None, 0, None, None, context)

    def _on_fence(self, procs: Any, count: int, *arguments: Any) -> int:
        _, _, data, size, deliver, context = arguments
        if any(proc.namespace != self._namespace for proc in procs[:count]):
            return _NOT_SUPPORTED
        ranks = {proc.rank for proc in procs[:count]}
        among = () if _WILDCARD in ranks else tuple(sorted(ranks))
        own = ctypes.string_at(data, size) if size else b""
        self._host.fence(among, own, partial(self._deliver, deliver, context))
        return _SUCCESS

    def _on_fetch(self, proc: Any, _: int, __: int, deliver: Any, context: int) -> int:
        if proc[0].namespace != self._namespace:
            return _NOT_FOUND
        self._host.fetch(proc[0].rank, partial(self._deliver, deliver, context))
        return _SUCCESS

    def _deliver(self, deliver: Any, context: int, data: bytes | None) -> None:
        self._lent[number := next(self._numbers)] = data or b""
        status = _NOT_FOUND if data is None else _SUCCESS
        deliver(status, data or None, len(data or b""), context, self._release, number)

    def _on_fetched(self, status: int, data: int, size: int, number: int) -> None:
        self._fetches.pop(number)(None if status else ctypes.string_at(data, size) if size else b"")


def _acknowledge(done: Any, context: int) -> int:
    if done:
        done(_SUCCESS, context)
    return _SUCCESS


def _of_a_rank(rank: int, local: int, host: str, node: int) -> _Info:
    facts = _infos(
        *(_number(it, rank, _RANK) for it in ("rank", "grank", "apprank")),
        *(_info(it, _UINT16, short=local) for it in ("lrank", "nrank")),
        _number("appnum", 0),
        _number("nodeid", node),
        _text("hname", host),
    )
    array = _Array(_INFO, len(facts), ctypes.cast(facts, c_void_p))
    return _info("pdata", _ARRAY, array=ctypes.pointer(array))


def _info(key: str, kind: int, **data: object) -> _Info:
    return _Info(f"pmix.{key}".encode(), 0, _Value(kind, _Data(**data)))


def _text(key: str, text: str) -> _Info:
    return _info(key, _STRING, text=text.encode())


def _number(key: str, number: int, kind: int = _UINT32) -> _Info:
    return _info(key, kind, number=number)


def _infos(*infos: _Info) -> ctypes.Array[_Info]:
    return (_Info * len(infos))(*infos)
