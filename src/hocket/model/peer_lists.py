"""Sends a wide job's peers once on each connection, and not in every `Desired`.

Such a launch crosses the network with no peers. The replica sends a `PeerList` before the first
`Desired` that has the launch, and the agent puts the peers back. Both ends forget a list when a
`Desired` lacks its launch, and when the connection closes.
"""

import zlib
from collections.abc import Iterator
from itertools import accumulate, pairwise

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from hocket.model.frames import FrameError
from hocket.model.messages import Desired, Launch, Peer, PeerList, ToAgent

MOST_INLINE_PEERS = 32  # so few take about as many bytes as the rest of a launch
LISTS_CACHED = 64

Peers = tuple[Peer, ...]

_COLUMNS = msgpack.Decoder(tuple[list[int], list[str], list[int], list[int], list[int], list[str]])
# By the tuple's id(), since hashing reads every peer. The tuple is kept, so its id is not reused.
_packed: dict[int, tuple[Peers, bytes]] = {}


def pack(peers: Peers) -> bytes:
    """Compresses the peers column by column. Servers, racks and pods go as differences."""
    if id(peers) not in _packed:
        columns = (
            _differences([peer.server for peer in peers]),
            [peer.address for peer in peers],
            [peer.port for peer in peers],
            _differences([peer.rack for peer in peers]),
            _differences([peer.pod for peer in peers]),
            [peer.ipv4 for peer in peers],
        )
        if len(_packed) >= LISTS_CACHED:
            del _packed[next(iter(_packed))]
        _packed[id(peers)] = peers, zlib.compress(msgpack.encode(columns))
    return _packed[id(peers)][1]


def unpack(packed: bytes) -> Peers:
    try:
        servers, addresses, ports, racks, pods, ipv4s = _COLUMNS.decode(zlib.decompress(packed))
    except (zlib.error, DecodeError, UnicodeDecodeError) as error:
        raise FrameError(f"a list of peers cannot be read: {error}") from error
    places = accumulate(racks), accumulate(pods)
    return tuple(map(Peer, accumulate(servers), addresses, ports, *places, ipv4s))


def _differences(numbers: list[int]) -> list[int]:
    return [number - before for before, number in pairwise([0, *numbers])]


class PeerListSender:
    """The replica's end of one connection."""

    __slots__ = ("_sent",)

    def __init__(self) -> None:
        self._sent: dict[tuple[str, int], Peers] = {}

    def split(self, desired: Desired) -> list[PeerList | Desired]:
        """The messages to send for this one, in order."""
        wide = {(one.job, one.attempt): one.peers for one in desired.launches if _is_wide(one)}
        sent, self._sent = self._sent, wide
        if not wide:
            return [desired]
        news = [PeerList(*name, pack(it)) for name, it in wide.items() if sent.get(name) is not it]
        launches = (replace(one, peers=()) if _is_wide(one) else one for one in desired.launches)
        return [*news, replace(desired, launches=tuple(launches))]


def _is_wide(launch: Launch) -> bool:
    return len(launch.peers) > MOST_INLINE_PEERS


class PeerListReceiver:
    """The agent's end of one connection."""

    def __init__(self) -> None:
        self._known: dict[tuple[str, int], Peers] = {}

    def join(self, messages: Iterator[ToAgent]) -> Iterator[ToAgent]:
        """The messages as they were before they were split. Raises `FrameError`."""
        for message in messages:
            if isinstance(message, PeerList):
                self._known[message.job, message.attempt] = unpack(message.packed)
            elif isinstance(message, Desired):
                launches = tuple(map(self._with_peers, message.launches))
                self._known = {(one.job, one.attempt): one.peers for one in launches}
                yield replace(message, launches=launches)
            else:
                yield message

    def _with_peers(self, launch: Launch) -> Launch:
        if peers := launch.peers or self._known.get((launch.job, launch.attempt)):
            return replace(launch, peers=peers)
        raise FrameError(f"job {launch.job} came without its list of peers")
