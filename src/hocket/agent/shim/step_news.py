"""What the shim on a job's first server is told about the steps that the job starts, on any server.

A script rarely checks `srun`'s exit code, so its own code says nothing of a step that was lost or
refused. Each process that starts steps therefore tells this shim, as `client.step_news` describes.
After bad news the process is kept waiting until the job has been signalled, so that its script
cannot go on as if the step had run.
"""

import math
import threading
import time

from hocket.agent.shim.orders import Json
from hocket.agent.shim.outcome import Circumstances
from hocket.agent.shim.signals import wake_main_thread
from hocket.agent.timeouts import CUT_COUNTS_S

MOST_OPEN = 4096  # any more are not listed, and count as open for good
_MOST_NODE_RANK = 1 << 20


class StepNews:
    def __init__(self, is_attended: bool) -> None:
        """`is_attended`: a person is at its terminal, who sees that a step is lost, and decides."""
        self._is_attended = is_attended
        self.has_finished = False  # its command has ended well, by its own will
        self.holds_back = True  # until the job has been signalled
        self.is_held = False  # for good, so that each server answers for its own steps
        self.runs_traps = self.has_refused_a_trap = False
        self._lock = threading.Lock()
        self._open: set[str] = set()
        self._has_overflowed = self._was_refused = False
        self._lost_peer: int | None = None
        self._cut_from, self._cut_s = 0, -math.inf

    @property
    def has_lost_a_step(self) -> bool:
        return self._lost_peer is not None

    @property
    def is_bad(self) -> bool:
        return self._was_refused or self.has_lost_a_step

    def hear(self, teller: str, body: Json, is_ending: bool) -> bool:
        """Takes a `model.steps.News`. True if it is bad, as any start is in an ending job."""
        what, node_rank = body["what"], int(body.get("node_rank", 0))
        cut_from = body.get("cut_from")
        if not all(0 <= each < _MOST_NODE_RANK for each in (node_rank, int(cut_from or 0))):
            raise ValueError("the node rank is out of bounds")
        with self._lock:
            if cut_from is not None:
                self._cut_from, self._cut_s = int(cut_from), time.monotonic()
            if what == "over":
                self._open.discard(teller)
                return False
            if what == "lost" and self._is_attended:
                return False
            if what == "open" and not is_ending:
                if len(self._open) < MOST_OPEN:
                    self._open.add(teller)
                else:
                    self._has_overflowed = True
                return False
            if what != "lost" and self.runs_traps:
                self.has_refused_a_trap = True
            elif what != "lost":
                self._was_refused = True
            elif self._lost_peer is None and not self.is_held:
                self._lost_peer = node_rank
                wake_main_thread()
            return True

    def circumstances(self) -> Circumstances:
        with self._lock:
            found = Circumstances()
            if self._open or self._has_overflowed:
                found["left_steps"] = True
            if time.monotonic() < self._cut_s + CUT_COUNTS_S:
                found["cut_from"] = self._cut_from
            if self._lost_peer is not None:
                found["cut_short"], found["lost_peer"] = "step_lost", self._lost_peer
            elif self._was_refused:
                found["cut_short"] = "step_refused"
            return found
