"""Whether this server can reach the job's others. They are asked only while that is in doubt."""

import math
import time
from contextlib import suppress

from hocket.agent.shim.launch_table import contact_s
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.peers import Peers, calling
from hocket.agent.shim.step import in_thread
from hocket.agent.timeouts import IN_TOUCH_S, PEER_ANSWERS_S


class ClientsServer:
    """An `srun` that is silent together with its server is only away, and its steps must go on."""

    def __init__(self, orders: Orders, node_rank: int) -> None:
        self._orders, self._node_rank = orders, node_rank
        self._ask_at_s = 0.0
        self._first_answer_s, self._last_answer_s = math.inf, 0.0

    def answered_for_s(self) -> float:
        """For how long it has answered without fail. It is asked only while this is called."""
        if self._node_rank == self._orders["node_rank"]:
            return math.inf
        if time.monotonic() >= self._ask_at_s:
            self._ask_at_s = math.inf
            if not in_thread(self._ask):
                self._ask_at_s = 0.0
        return max(0.0, self._last_answer_s - self._first_answer_s)

    def _ask(self) -> None:
        answers = {}
        with suppress(Exception), calling(self._orders, "clock", PEER_ANSWERS_S) as call:
            answers = call([self._node_rank], {})
        now_s = time.monotonic()
        self._first_answer_s = min(self._first_answer_s, now_s) if answers else math.inf
        self._last_answer_s, self._ask_at_s = now_s, now_s + PEER_ANSWERS_S


class CutOff:
    """Whether the job could end elsewhere with no word of that coming here.

    That is so once the agent has lost the scheduler, and a neighbour's kernel does not answer
    either. It lasts until that neighbour has given its roll, or the scheduler has had time for an
    order. A port that is merely closed by then may be that of a task which was ended.
    """

    def __init__(self, orders: Orders, peers: Peers) -> None:
        self._orders, self._peers = orders, peers
        self._unreachable: set[int] = set()
        self._ask_at_s = 0.0

    def __bool__(self) -> bool:
        return bool(self._unreachable)

    def is_time_to_ask(self) -> bool:
        """Call it often."""
        now_s, table = time.monotonic(), self._orders["table_file"]
        if contact_s(table, now_s - 2 * IN_TOUCH_S) > IN_TOUCH_S:
            self._unreachable = set()
        if now_s < self._ask_at_s or (contact_s(table, now_s - IN_TOUCH_S) > 0 and not self):
            return False
        self._ask_at_s = now_s + PEER_ANSWERS_S
        return True

    def ask(self) -> None:
        self._ask_at_s = math.inf
        if not in_thread(self._ask):
            self._ask_at_s = 0.0

    def _ask(self) -> None:
        with suppress(Exception):
            answered, unreachable = self._peers.call_neighbours()
            self._unreachable = self._unreachable - answered | unreachable
        self._ask_at_s = time.monotonic() + PEER_ANSWERS_S
