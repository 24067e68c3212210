"""The socket at which trainers that use Hocket's library register, and are asked to save.

Each rank has a connection of its own, and the kernel says whose it is. Each side sends lines of
JSON. A line is the sender's whole state, and nothing is acknowledged.

    trainer   {"state": "ready"}                            it saves and parks when it is asked
              {"state": "handler"}                          it saves on the job's signal, and exits
              {"state": "parked", "ask": N}                 every rank has saved, and it waits
              {"state": "failed", "ask": N, "error": ...}   it did not save
              with any of these, "objection": ...           why it must not be stopped for now
              "saving": true                                it saves unasked, and will train on
              "stall_s": ...                                what such a save takes, if it knows
              "saved_from_s": ...                           it parked after one that began then
              "must_close": true                            it has files that a kill would spoil
              "stranded": true                              it lost a peer, and cannot train on
              "ends_s": ...                                 when it expects to end, if it knows
              "kept_s": ...                                 its work until then is in a checkpoint
              "last_save": ...                              "open", "failed", "whole", or ""
    shim      {"ask": N, "force": ..., "left_s": ...}       save and park; with 0, train on
              "save_limit_s": ...                           what any save may take
              "is_final": true                              it is about to be killed

With "force" the end cannot be declined, so objections do not count.
"""

import json
import os
import selectors
import socket
import struct
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from hocket.agent.shim.shm import lend
from hocket.agent.shim.signals import wake_main_thread
from hocket.agent.shim.stop_orders import readable
from hocket.agent.timeouts import (
    END_NEWS_S,
    ENDING_POLL_S,
    LONGEST_STALL_S,
    PEERS_WAIT_S,
    SAVE_NEWS_S,
)

TRAINERS_VARIABLE = "HOCKET_STOPS"
MOST_TRAINERS = 256
MOST_LINE_BYTES = 1 << 16
_LAST_SAVES = "open", "failed", "whole", ""
_CREDENTIALS = struct.Struct("3i")  # a process id, and its account and group


class Registration(NamedTuple):
    state: str
    objection: str = ""
    ask: int = 0
    error: str = ""
    is_saving: bool = False
    stall_s: float = 0.0
    saved_from_s: float = 0.0  # by the monotonic clock
    must_close: bool = False
    is_stranded: bool = False
    ends_s: float = 0.0  # likewise
    kept_s: float = 0.0  # likewise
    last_save: str | None = None  # the library of release 0.5 does not say


@dataclass
class _Trainer:
    pid: int
    said: Registration | None = None
    said_s: float = 0.0
    unfinished: bytes = b""  # line


def _wake_after(wait_s: float) -> float:
    """Returns when that is. News that is held back until then may be the trainer's last."""
    due_s, timer = time.monotonic() + wait_s, threading.Timer(wait_s, wake_main_thread)
    timer.daemon = True
    timer.start()
    return due_s


class Trainers:
    def __init__(self) -> None:
        self.has_news, self.save_limit_s = False, 0.0
        self._due_s, self._is_final = 0.0, False
        self._ends_s = self._next_end_news_s = 0.0
        self._kept_s = self._next_save_news_s = 0.0
        self._ask = self._last_ask = 0
        self._is_forcing, self._asked_s = False, 0.0
        self._trainers: dict[socket.socket, _Trainer] = {}
        self._of_departed = set[str]()  # their last saves, until another trainer comes
        self._has_spoiled = False  # one of those did, and no later save has been whole
        self._lock, self._selector = threading.Lock(), selectors.EpollSelector()
        self._listener, self._is_closed = socket.socket(socket.AF_UNIX), False

    def listen(self, path: Path, owner: tuple[int, int] | None, is_private: bool = False) -> None:
        listener = self._listener
        os.fchmod(listener.fileno(), 0o600)
        listener.bind(str(path))
        lend(path, owner, is_private)
        listener.listen(MOST_TRAINERS)
        self._selector.register(listener, selectors.EVENT_READ)
        threading.Thread(target=self._serve, daemon=True).start()

    def close(self) -> None:
        self._is_closed = True
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)  # which wakes the thread

    @property
    def is_asking(self) -> bool:
        return bool(self._ask)

    def registered(self) -> dict[int, Registration]:
        """By process id, with one that has only just called: it is admitted, and then read."""
        self._take_in()
        self._take_in()
        with self._lock:
            return {each.pid: each.said for each in self._trainers.values() if each.said}

    def saves(self, limit_s: float) -> tuple[bool, float]:
        """Whether any has been saving unasked for less than this long, and the longest stall."""
        since_s = time.monotonic() - limit_s
        with self._lock:
            known = [(each.said, each.said_s) for each in self._trainers.values() if each.said]
        is_saving = any(said.is_saving and said_s > since_s for said, said_s in known)
        return is_saving, max((said.stall_s for said, _ in known), default=0.0)

    def last_saves(self) -> set[str]:
        """How each trainer's stands, also if it has gone. Empty if none has ever registered."""
        said = self.registered().values()
        with self._lock:
            spoiled = {"failed"} if self._has_spoiled else set[str]()
            return self._of_departed | spoiled | set(map(self._last_save_of, said))

    def _note_change(self, before: Registration | None, now: Registration) -> None:
        """A trainer that tells of no saves could never make up for another's, so it starts anew."""
        if not before:
            has_spoiled = self._has_spoiled or bool(self._of_departed & {"open", "failed"})
            self._has_spoiled = has_spoiled and now.last_save is not None
            self._of_departed.clear()
        if now.last_save == "whole" and not (before and before.last_save == "whole"):
            self._has_spoiled = False

    def _last_save_of(self, said: Registration) -> str:
        if said.last_save is not None:
            return said.last_save
        if said.state == "failed" or (self._ask and said.state == "ready"):
            return "failed"  # or it has not begun, or has finished its training
        return "open" if said.is_saving else ""

    def ends_s(self) -> float:
        """When the last of them expects to end, by the monotonic clock. 0 until any has said."""
        with self._lock:
            said_s = max((it.said.ends_s for it in self._trainers.values() if it.said), default=0.0)
        if said_s not in (0.0, self._ends_s) and time.monotonic() >= self._next_end_news_s:
            self._ends_s, self._next_end_news_s = said_s, _wake_after(END_NEWS_S)
        return self._ends_s

    def kept_s(self) -> float:
        """When the last of their saves was, by the monotonic clock. 0 until any has said."""
        with self._lock:
            said_s = max((it.said.kept_s for it in self._trainers.values() if it.said), default=0.0)
        if self._kept_s < said_s <= time.monotonic() >= self._next_save_news_s:
            self._kept_s, self._next_save_news_s = said_s, _wake_after(SAVE_NEWS_S)
        return self._kept_s

    def answer_of(self, pid: int) -> Registration | None:
        """To the present request.

        One that parked on its peers' word may be stuck waiting for a peer that is gone. If the end
        is forced, and it says no more for a while, that counts as its answer.
        """
        if not (self._ask and (said := self.registered().get(pid))):
            return None
        is_stuck = self._is_forcing and time.monotonic() > self._asked_s + PEERS_WAIT_S
        return said if said.ask == self._ask or (is_stuck and said.state == "parked") else None

    def ask(self, force: bool, left_s: float) -> None:
        self._last_ask, self._asked_s = self._last_ask + 1, time.monotonic()
        self._due_s = self._asked_s + left_s
        self._tell_all(self._last_ask, force)

    def announce_kill(self) -> None:
        """The stop can no longer be called off, so those that are parked close their files."""
        self._is_final = True
        self._tell_all(self._ask, self._is_forcing)

    def have_closed_files(self) -> bool:
        return not any(said.must_close for said in self.registered().values())

    def unpark(self) -> None:
        if self._ask:
            self._tell_all(0, False)

    def _tell_all(self, ask: int, force: bool) -> None:
        with self._lock:
            self._ask, self._is_forcing = ask, force
            for connection in self._trainers:
                self._tell(connection)

    def _tell(self, connection: socket.socket) -> None:
        message = {
            "ask": self._ask,
            "force": self._is_forcing,
            "left_s": max(0.0, self._due_s - time.monotonic()),
            "save_limit_s": self.save_limit_s,
            "is_final": self._is_final,
        }
        with suppress(OSError):  # it has gone, or reads nothing
            connection.send(json.dumps(message).encode() + b"\n")

    def _serve(self) -> None:
        while not self._is_closed:
            self._selector.select()
            self._take_in()
            wake_main_thread()
            time.sleep(ENDING_POLL_S)  # so that no job can keep its shim busy

    def _take_in(self) -> None:
        with self._lock, suppress(OSError):
            for key, _ in self._selector.select(0):
                self.has_news = True
                if key.data is None:
                    self._admit(self._listener.accept()[0])
                elif not self._read(key.data):
                    self._selector.unregister(key.data)
                    if said := self._trainers.pop(key.data).said:
                        self._of_departed.add(self._last_save_of(said))
                    key.data.close()

    def _admit(self, connection: socket.socket) -> None:
        if len(self._trainers) >= MOST_TRAINERS:
            connection.close()
            return
        connection.setblocking(False)
        whose = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        self._trainers[connection] = _Trainer(_CREDENTIALS.unpack(whose)[0])
        self._selector.register(connection, selectors.EVENT_READ, connection)
        self._tell(connection)

    def _read(self, connection: socket.socket) -> bool:
        """False once it has closed, or has sent nonsense."""
        trainer = self._trainers[connection]
        with suppress(Exception):  # the job may send anything
            data = connection.recv(MOST_LINE_BYTES)
            lines, _, trainer.unfinished = (trainer.unfinished + data).rpartition(b"\n")
            if lines:
                said = json.loads(lines.rpartition(b"\n")[2])
                objection, error = (
                    readable(str(said.get(name) or "")) for name in ("objection", "error")
                )
                is_saving, stall_s = bool(said.get("saving")), float(said.get("stall_s", 0))
                before = trainer.said
                trainer.said = Registration(
                    str(said["state"]),
                    objection,
                    said.get("ask", 0),
                    error,
                    is_saving,
                    stall_s if 0 <= stall_s <= LONGEST_STALL_S else 0.0,
                    float(said.get("saved_from_s", 0)),
                    bool(said.get("must_close")),
                    bool(said.get("stranded")),
                    ends_s if (ends_s := float(said.get("ends_s", 0))) > 0 else 0.0,
                    kept_s if (kept_s := float(said.get("kept_s", 0))) > 0 else 0.0,
                    last if (last := said.get("last_save")) in _LAST_SAVES else None,
                )
                self._note_change(before, trainer.said)
                trainer.said_s = time.monotonic()
            return bool(data) and len(trainer.unfinished) < MOST_LINE_BYTES
        return False
