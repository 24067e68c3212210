"""The words that the shims of a job of several servers give each other, with no agent between them.

A job's trainers act together, but its agents hear their orders at different times, or not at all.
So a shim asks all the others before it does what a trainer on another server would notice:

    word    the shim is about to          the other agrees once           and then it
    begin   start its processes           it is there                     starts its own in turn
    hold    signal its trainers to save   its wrappers are held           is in a `stop`
    end     give the job its warning      its processes are all paused    ends its task likewise
    gone    record its task's end         it has heard                    waits for it no more
    guard   leave it to its `guard`       it has heard                    may warn without its word
    go on   let a wrapper go on           its own task is not ending      needs its word again

A shim that is in a stop already only agrees. The scheduler's orders to begin and to save show that
all have agreed, and make the asking needless. A task is gone only if its shim or the scheduler
says so. A closed port proves nothing, since a task may outlive its shim, and a firewall may answer
for it. Shims that cannot reach each other say through their agents that they are held, and the
scheduler tells them once all are, or are gone.

The word "go on" awaits for good every shim that may have heard "guard", and any other only briefly,
so that a blocked port stops no script. If it has missed a good end, the scheduler tells of that.
A server that only runs steps is also awaited only briefly, unless it has told of a trainer and not
yet that it is idle again.
Standard library only, for the shim.
"""

import json
import os
import pkgutil
import re
import select
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from queue import Empty, SimpleQueue
from typing import Literal

from hocket.agent.shim.orders import LISTENER, Json, Orders
from hocket.agent.shim.signals import BEGIN, HOLD, orders_so_far, wake_main_thread
from hocket.agent.timeouts import (
    FAREWELL_S,
    PEER_AGREES_S,
    PUT_OFF_S,
    SHIM_POLL_S,
    STEP_CONNECTION_S,
)

Word = Literal["begin", "hold", "end", "gone", "guard", "go on"]

_OF_THE_GUARD = "guard", "go on"
_MESSENGER = (pkgutil.get_data(__name__, "messenger.py") or b"").decode()
_PIPE_BYTES = 1 << 20


class Peers:
    def __init__(self, orders: Orders) -> None:
        self.is_held = threading.Event()  # no wrapper here can go on, whatever its trainer does
        self.ended_by: int | None = None  # the node rank of the first to say "end"
        self.messenger = 0  # its process id
        self.has_finished = False  # its task has ended by its own will, and misled no other
        self._orders = orders
        self._word: Word | None = None
        self._agreed: set[int] = set()  # node ranks, as are those below
        self._gone: set[int] = set()  # by their own word, or by the scheduler's if they finished
        self._cut_short: set[int] = set()  # those of them that had not finished
        self._reached: set[int] = set()  # that may rely on this shim's guard
        self._guarding: set[int] = set()  # that may come to wait for this shim's word
        self._vouches: dict[int, tuple[int, bool]] = {}  # each one's latest, with its number
        self._trains: dict[int, tuple[int, bool]] = {}  # likewise
        self._questions = SimpleQueue[SimpleQueue[bool]]()
        self._lock = threading.Lock()
        self._details: Json = {"number": 0}  # of the present word
        self._again_s = 0.0
        self._output: int | None = None  # the messenger's, which leaves once this is closed
        self._lost = self._passed_over = frozenset[int]()  # the second, by the present messenger

    def __bool__(self) -> bool:
        return bool(self._orders["peers"])

    def hear(self, body: Json) -> Json:
        """Takes a word, on the request's own thread."""
        word, node_rank = body["word"], self._node_rank_in(body)
        if word == "gone":
            if not body.get("has_finished", True):
                self._cut_short.add(node_rank)
            self._gone.add(node_rank)
        if word in ("begin", "gone"):
            return {"agreed": True}
        os.kill(os.getpid(), BEGIN)  # since that shim has
        if word == "hold" and self._orders["save_limit_s"] is not None:
            os.kill(os.getpid(), HOLD)
        elif self.ended_by is None:
            self.ended_by = node_rank
            wake_main_thread()
        return {"agreed": self.is_held.wait(PEER_AGREES_S)}

    def hear_of_guard(self, body: Json) -> Json:
        """Likewise. These have their own verb, since an older shim takes any word for "end"."""
        node_rank, news = self._node_rank_in(body), (int(body["number"]), bool(body["vouches"]))
        with self._lock:
            self._vouches[node_rank] = max(news, self._vouches.get(node_rank, news))
            news = news[0], not body.get("is_idle", False)
            self._trains[node_rank] = max(news, self._trains.get(node_rank, news))
        if body["guards"]:
            self._guarding.add(node_rank)
        if body["word"] == "guard" or self.has_finished:
            return {"agreed": True}
        self._questions.put(answer := SimpleQueue[bool]())
        wake_main_thread()
        with suppress(Empty):
            return {"agreed": answer.get(timeout=PEER_AGREES_S)}
        return {"agreed": False}

    def _node_rank_in(self, body: Json) -> int:
        if not 0 <= (node_rank := int(body["node_rank"])) < len(self._orders["peers"]):
            raise ValueError("the node rank is out of bounds")
        return node_rank

    def pass_over(self, body: Json) -> Json:
        """Takes the agent's word for servers that are held or gone, and may be unable to say so."""
        self._lost = frozenset(body["node_ranks"])
        self._gone.update(body.get("finished", ()))
        return {}

    def answer(self, is_sound: Callable[[], bool]) -> bool:
        """Tells those who ask to go on whether the task runs undisturbed, and returns that.

        This and all that follows is for the main thread, which must go on reaping meanwhile. A
        shutdown's signal to the shim comes before any question that it has caused.
        """
        questions = [self._questions.get() for _ in range(self._questions.qsize())]
        is_calm = is_sound() and self.ended_by is None and orders_so_far() <= {HOLD}
        for question in questions:
            question.put(is_calm)
        return is_calm

    def ask(self, word: Word, **details: bool) -> None:
        """In place of any earlier word."""
        self.recall_messenger()
        self._details = {**details, "number": self._details["number"] + 1}
        self._word, self._agreed, self._again_s = word, set(), 0.0
        if word in _OF_THE_GUARD:
            self.have_agreed()

    @contextmanager
    def asking(self, word: Word, **details: bool) -> Iterator[None]:
        self.ask(word, **details)
        try:
            yield
        finally:
            self.recall_messenger()

    def let_go_on(self, is_patient: bool) -> bool:
        """One that was cut short may have made this task's trainers leave, and so ends it.

        So does one that is lost. If this task is among those that are settled, all are only held.
        """
        have_agreed = self.have_agreed()
        if not (have_agreed or is_patient):
            have_agreed = all(map(self._is_idle, self._reached.intersection(self._awaited())))
        settled, cut_short = self._lost, self._cut_short.copy()
        if self._orders["node_rank"] not in settled:
            cut_short |= settled.intersection(self._awaited())
        if cut_short and self.ended_by is None:
            self.ended_by = min(cut_short)
            wake_main_thread()
        if is_free := have_agreed and self.ended_by is None:
            self.recall_messenger()
            self._reached = set()
        return is_free

    def _is_idle(self, node_rank: int) -> bool:
        """Whether it only waits for steps. The first server has the script, and never does."""
        trains = self._trains.get(node_rank, (0, False))[1]
        return node_rank > 0 and self._orders["starts_steps"] and not trains

    def have_vouched(self) -> bool:
        """Whether no wrapper can go on where the shim has yet to agree."""
        return all(self._vouches.get(rank, (0, False))[1] for rank in self._awaited())

    def awaits_a_guard(self) -> bool:
        """Whether any that has yet to agree has told of wrappers."""
        return not self._guarding.isdisjoint(self._awaited())

    def have_agreed(self) -> bool:
        """Asks them, unless that is under way. Call it often."""
        if (
            self._word not in ("begin", *_OF_THE_GUARD)
            and (lost := self._lost) != self._passed_over
        ):
            self.recall_messenger()
            self._passed_over, self._again_s = lost, 0.0
        if not (awaited := self._awaited()):
            return True
        if not self.messenger and time.monotonic() >= self._again_s:
            self._again_s = time.monotonic() + PUT_OFF_S
            with suppress(OSError):
                self.messenger = self._send_messenger(awaited)
        return False

    def take_leave(self, deadline_s: float) -> None:
        """Once the task is gone. A shim that does not hear this needs the scheduler's word.

        It is brief if the task has used up its grace, in which the others have had time to ask.
        """
        now_s = time.monotonic()
        until_s = min(now_s + FAREWELL_S, max(now_s + PEER_AGREES_S, deadline_s))
        with self.asking("gone", has_finished=self.has_finished):
            while not self.have_agreed() and self._output is not None:
                (poll := select.poll()).register(self._output, 0)
                if poll.poll(1000 * SHIM_POLL_S) or time.monotonic() > until_s:
                    return

    def collected(self, pid: int) -> None:
        if pid == self.messenger:
            self.messenger = 0

    def has_first_agreed(self) -> bool:
        """The first server has the script, if the job's command runs once."""
        return 0 not in self._awaited()

    def _awaited(self) -> list[int]:
        """Each begins with the server after its own, so that they do not all call one at once."""
        self._read_answers()
        own, settled = self._orders["node_rank"], set(self._agreed)
        if self._word != "begin":
            settled |= self._gone.copy()
        if self._word not in ("begin", *_OF_THE_GUARD):
            settled |= self._passed_over
        others = *range(own + 1, len(self._orders["peers"])), *range(own)
        return [rank for rank in others if rank not in settled] if self else []

    def _read_answers(self) -> None:
        with suppress(BlockingIOError):
            while self._output is not None and (lines := os.read(self._output, _PIPE_BYTES)):
                self._agreed.update(map(int, re.findall(rb"agreed (\d+)\n", lines)))
                if self._word in _OF_THE_GUARD:
                    self._reached.update(map(int, re.findall(rb"reached (\d+)\n", lines)))

    def recall_messenger(self) -> None:
        self._read_answers()
        if self._output is not None:
            os.close(self._output)
        if self.messenger:
            os.kill(self.messenger, signal.SIGKILL)
            os.waitpid(self.messenger, 0)
        self.messenger, self._output = 0, None

    def _send_messenger(self, node_ranks: list[int]) -> int:
        orders, own = self._orders, self._orders["node_rank"]
        verb = "guard" if self._word in _OF_THE_GUARD else "peer"
        request = {"verb": verb, "step": "peer", "job": orders["job"], "key": orders["key"]}
        errand = {
            "peers": [(*orders["peers"][rank], rank) for rank in node_ranks],
            "key": orders["step_key"],
            "name": orders["step_name"],
            "request": request | {"body": {"word": self._word, "node_rank": own} | self._details},
            "wait_s": 2 * PEER_AGREES_S,
            "most_wait_s": STEP_CONNECTION_S,
            "again_s": SHIM_POLL_S,
            "may_be_gone": self._word not in ("begin", "go on"),
            "may_be_closed": self._word in ("gone", "guard"),
        }
        command = [*orders["enter_network"], sys.executable, "-I", "-S", "-c", _MESSENGER]
        self.recall_messenger()
        self._output, its = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
        with os.fdopen(its, "wb"), os.fdopen(os.memfd_create("hocket-errand"), "w+") as file:
            json.dump(errand, file)
            file.seek(0)
            files = [(os.POSIX_SPAWN_DUP2, file.fileno(), 0), (os.POSIX_SPAWN_DUP2, its, 1)]
            closed = [(os.POSIX_SPAWN_CLOSE, number) for number in range(3, LISTENER + 1)]
            return os.posix_spawnp(command[0], command, os.environ, file_actions=[*files, *closed])
