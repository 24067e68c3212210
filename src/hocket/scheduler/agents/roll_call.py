"""After an outage, the leader asks each relay which of its servers have lived through it.

Whatever stopped the scheduler may have stopped servers too, so nothing is placed on the log's old
word. But to mark 100,000 servers silent, and then each one heard, would take longer than the rest
of a start. So a relay *vouches* for the agents that it has just heard, and whose status is from
well before the outage, and so in the log. Only the others are marked, as are all the servers of a
relay that does not answer in time. An answer counts only for the question that it repeats.
"""

from collections.abc import Collection, Mapping
from typing import Protocol

from hocket.model.bitmaps import Bitmap
from hocket.model.relays import FIRST_RELAY
from hocket.scheduler.agents.relay_messages import CallRoll, Roll
from hocket.scheduler.timeouts import ROLL_CALL_S, SETTLED_S, now_s


class Respondent(Protocol):
    """The connection with a relay."""

    roll: Roll | None  # its latest answer

    def put(self, item: CallRoll) -> None: ...


class RollCall:
    def __init__(
        self, links: Mapping[int, Respondent], holders: Collection[int], outage_s: float
    ) -> None:
        """`links` are by relay, and may come and go."""
        self.vouched: dict[int, Bitmap] = {}  # by holder
        self._links = links
        self._holders = holders
        self._question = CallRoll(now_s(), outage_s + SETTLED_S)
        self._asked: set[Respondent] = set()

    def is_over(self) -> bool:
        """Call it often, since it also asks the relays that have connected meanwhile."""
        for holder in self._holders:
            if (link := self._links.get(holder - FIRST_RELAY)) is None:
                continue
            if link not in self._asked:
                self._asked.add(link)
                link.put(self._question)
            if link.roll and link.roll.asked_s == self._question.asked_s:
                self.vouched[holder] = link.roll.servers
        is_late = now_s() >= self._question.asked_s + ROLL_CALL_S
        return is_late or len(self.vouched) == len(self._holders)
