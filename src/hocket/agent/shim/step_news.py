"""What the shim on a job's first server is told about the steps that the job starts, on any server.

A script rarely checks `srun`'s exit code, so its own code says nothing of a step that was lost or
refused. Each process that starts steps therefore tells this shim, as `client.step_news` describes.
After bad news the process is kept waiting until the job has been signalled, so that its script
cannot go on as if the step had run.
"""

import threading
import time

from hocket.agent.shim.orders import Json
from hocket.agent.shim.outcome import Circumstances, ExitRecord
from hocket.agent.shim.signals import wake_main_thread
from hocket.agent.timeouts import STEP_FAILURE_COUNTS_S

MOST_OPEN = 4096  # any more are not listed, and count as open for good
_MOST_NODE_RANK = 1 << 20
_MOST_S = 1e10
_MOST_PARTS = 128  # as in `model.parts`


class StepNews:
    def __init__(self, bears_losses: bool) -> None:
        """`bears_losses`: by `--no-kill`, or since a person at its terminal will decide."""
        self._bears_losses = bears_losses
        self.has_finished = False  # its command has ended well, by its own will
        self.holds_back = True  # until the job has been signalled
        self.is_held = False  # for good, so that each server answers for its own steps
        self.runs_traps = self.has_refused_a_trap = self.has_lost_output = False
        self._lock = threading.Lock()
        self._open: dict[str, bytes] = {}  # by teller, the later components that it uses
        self._has_overflowed = self._was_refused = False
        self.seen_gone = frozenset[int]()  # node ranks; the scheduler's word may come much later
        self._lost_peer: int | None = None
        self._failure: tuple[float, float, float] | None = None  # when it was told, and the news

    @property
    def has_lost_a_step(self) -> bool:
        return self._lost_peer is not None

    @property
    def is_bad(self) -> bool:
        return self._was_refused or self.has_lost_a_step

    @property
    def parts_at_work(self) -> list[int]:
        with self._lock:
            return sorted(set(b"".join(self._open.values())))

    def hear(self, teller: str, body: Json, is_ending: bool) -> bool:
        """Takes a `model.steps.News`. True if it is bad, as any start is in an ending job."""
        what, node_rank = body["what"], int(body.get("node_rank", 0))
        failed_s, quiet_s = float(body.get("failed_s", 0)), float(body.get("quiet_s", 0))
        if not (0 <= failed_s < _MOST_S and 0 <= quiet_s < _MOST_S):
            raise ValueError("a time is out of bounds")
        if not 0 <= node_rank < _MOST_NODE_RANK:
            raise ValueError("the node rank is out of bounds")
        parts = bytes(sorted({*body.get("parts", ())}.intersection(range(1, _MOST_PARTS))))
        with self._lock:
            if what == "over":
                self._failure = (time.monotonic(), failed_s, quiet_s) if failed_s else None
                self._open.pop(teller, None)
                return False
            if what == "lost" and self._bears_losses:
                if body.get("is_gone") and node_rank and len(self.seen_gone) < MOST_OPEN:
                    self.seen_gone |= {node_rank}
                return False
            if what == "open" and not is_ending:
                if len(self._open) < MOST_OPEN:
                    self._open[teller] = max(parts, self._open.get(teller, b""), key=len)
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

    def date_by_its_step(self, crash: ExitRecord) -> None:
        """An srun waits for a cut to end, so its script fails only after that."""
        if self._failure and "failed_s" in crash:
            told_s, failed_s, quiet_s = self._failure
            if time.monotonic() < told_s + STEP_FAILURE_COUNTS_S:
                crash.update({"failed_s": min(failed_s, crash["failed_s"]), "quiet_s": quiet_s})

    def circumstances(self) -> Circumstances:
        with self._lock:
            found = Circumstances()
            if self._open or self._has_overflowed:
                found["left_steps"] = True
            if self._lost_peer is not None:
                found["cut_short"], found["lost_peer"] = "step_lost", self._lost_peer
            elif self._was_refused:
                found["cut_short"] = "step_refused"
            return found
