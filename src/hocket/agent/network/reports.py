"""Adds up what a job's processes on this server say that they have sent: see `report_traffic`.

If they say nothing, the shim of a tapped job speaks for them.

The job can write anything in its gate file. A record that could not be true is ignored, so the
worst that a job can do is to misdescribe itself, as it can with `--mesh`.
"""

from collections import defaultdict
from collections.abc import Callable

from hocket.agent.network.outflows import UNLISTED
from hocket.gate.channel import (
    CHANNEL_BYTES,
    FOLLOWER_SENT,
    SENT_DESTINATIONS,
    SENT_RECORDS,
    Sent,
    sent_place,
    unpack_sent,
)
from hocket.model.messages import Launch

_MOST_BYTES = 1e20  # years of a fast server
_MOST_LOOP_BYTES = 1e13


class TrafficReports:
    def __init__(self, launch: Launch, gate_file: Callable[[], bytes | None]) -> None:
        self._gate_file = gate_file
        self._servers = [peer.server for peer in launch.peers]
        self._node_rank = launch.node_rank
        self._seen: dict[int, Sent] = {}  # by local rank
        self._sent: dict[int, float] = defaultdict(float)

    def loop_bytes(self) -> float:
        """What this server sends in a loop. 0 unless a gate or a tap shows the loop."""
        return sum(sent.loop_bytes for sent in self._read().values())

    def tapped_bytes(self) -> float | None:
        """All that its taps have seen this server send. None unless they speak for the job."""
        tapped = self._read().get(SENT_RECORDS)
        return tapped.all_bytes if tapped else None

    def survey(self) -> dict[int, float]:
        """The bytes to each server, and to `UNLISTED`, since each process was first seen."""
        for local_rank, now in self._read().items():
            before = self._seen.get(local_rank, now)
            self._seen[local_rank] = now
            if now.all_bytes > before.all_bytes:  # less, if the process has started again
                self._add(before, now)
        return dict(self._sent)

    def _add(self, before: Sent, now: Sent) -> None:
        """Adds the difference of two reports.

        A destination that was missing from a full list had no more bytes than the least that was in
        it.
        """
        known, left = before.by_node_rank, now.all_bytes - before.all_bytes
        at_most = min(known.values()) if len(known) == SENT_DESTINATIONS else 0.0
        for node_rank, size_bytes in now.by_node_rank.items():
            more = max(0.0, min(left, size_bytes - known.get(node_rank, at_most)))
            self._sent[self._servers[node_rank]] += more
            left -= more
        self._sent[UNLISTED] += left

    def _read(self) -> dict[int, Sent]:
        contents = self._gate_file() or b""
        records = (unpack_sent(contents[sent_place(each)]) for each in range(SENT_RECORDS))
        own = {each: sent for each, sent in enumerate(records) if sent and self._is_sane(sent)}
        tapped = unpack_sent(contents[CHANNEL_BYTES:][FOLLOWER_SENT])
        if not (tapped and self._is_sane(tapped)) or any(it.loop_bytes for it in own.values()):
            return own
        if not own:
            return {SENT_RECORDS: tapped}
        first = min(own)  # with no gate, the job does not know its loop
        return own | {first: own[first]._replace(loop_bytes=tapped.loop_bytes)}

    def _is_sane(self, sent: Sent) -> bool:
        return (
            0 <= sent.loop_bytes < _MOST_LOOP_BYTES
            and all(0 <= n < _MOST_BYTES for n in (sent.all_bytes, *sent.by_node_rank.values()))
            and all(
                self._node_rank != node_rank < len(self._servers) for node_rank in sent.by_node_rank
            )
        )
