"""Sends a wide job's peers, and a large set's parts, once on each connection.

Such a launch crosses the network without them. The replica sends a `PeerList` or a `PartList`
before the first `Desired` that needs it, and the agent puts them back. Both ends forget a list when
a `Desired` does not need it, and when the connection closes.
"""

import zlib
from collections.abc import Iterator
from hashlib import blake2b
from itertools import accumulate, pairwise

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from hocket.model.frames import FrameError
from hocket.model.kept import Kept
from hocket.model.messages import Desired, Launch, PartList, Peer, PeerList, PlacedPart, ToAgent

MOST_INLINE_PEERS = 32  # so few take about as many bytes as the rest of a launch
MOST_INLINE_PARTS = 8  # likewise
PARTS_KEPT = 4096

Peers = tuple[Peer, ...]
Parts = tuple[PlacedPart, ...]

_COLUMNS = msgpack.Decoder(tuple[list[int], list[str], list[int], list[int], list[int], list[str]])
_PARTS = msgpack.Decoder(Parts)


@Kept
def pack(peers: Peers) -> bytes:
    """Compresses the peers column by column. Servers, racks and pods go as differences."""
    columns = (
        _differences([peer.server for peer in peers]),
        [peer.address for peer in peers],
        [peer.port for peer in peers],
        _differences([peer.rack for peer in peers]),
        _differences([peer.pod for peer in peers]),
        [peer.ipv4 for peer in peers],
    )
    return zlib.compress(msgpack.encode(columns))


def unpack(packed: bytes) -> Peers:
    try:
        servers, addresses, ports, racks, pods, ipv4s = _COLUMNS.decode(zlib.decompress(packed))
    except (zlib.error, DecodeError, UnicodeDecodeError) as error:
        raise FrameError(f"a list of peers cannot be read: {error}") from error
    places = accumulate(racks), accumulate(pods)
    return tuple(map(Peer, accumulate(servers), addresses, ports, *places, ipv4s))


def _differences(numbers: list[int]) -> list[int]:
    return [number - before for before, number in pairwise([0, *numbers])]


def _pack_parts(parts: Parts) -> PartList:
    packed = zlib.compress(msgpack.encode(parts))
    return PartList(blake2b(packed, digest_size=16).digest(), packed)


_part_list_of = Kept(_pack_parts, PARTS_KEPT)


def unpack_parts(packed: bytes) -> Parts:
    try:
        return _PARTS.decode(zlib.decompress(packed))
    except (zlib.error, DecodeError, UnicodeDecodeError) as error:
        raise FrameError(f"a list of parts cannot be read: {error}") from error


class PeerListSender:
    """The replica's end of one connection."""

    __slots__ = ("_sent",)

    def __init__(self) -> None:
        self._sent: dict[tuple[str, int] | bytes, Peers | None] = {}

    def split(self, desired: Desired) -> list[PeerList | PartList | Desired]:
        """The messages to send for this one, in order."""
        earlier, self._sent = self._sent, {}
        news, launches = list[PeerList | PartList | Desired](), []
        for launch in desired.launches:
            if len(peers := launch.peers) > MOST_INLINE_PEERS:
                if earlier.get(name := (launch.job, launch.attempt)) is not peers:
                    news.append(PeerList(*name, pack(peers)))
                self._sent[name], launch = peers, replace(launch, peers=())
            if len(launch.parts) > MOST_INLINE_PARTS:
                digest = (listed := _part_list_of(launch.parts)).digest
                if digest not in earlier and digest not in self._sent:
                    news.append(listed)
                self._sent[digest], launch = None, replace(launch, parts=(), part_list=digest)
            launches.append(launch)
        return [*news, replace(desired, launches=tuple(launches))] if self._sent else [desired]


class PeerListReceiver:
    """The agent's end of one connection."""

    def __init__(self) -> None:
        self._peers: dict[tuple[str, int], Peers] = {}
        self._parts: dict[bytes, Parts] = {}

    def join(self, messages: Iterator[ToAgent]) -> Iterator[ToAgent]:
        """The messages as they were before they were split. Raises `FrameError`."""
        for message in messages:
            if isinstance(message, PeerList):
                self._peers[message.job, message.attempt] = unpack(message.packed)
            elif isinstance(message, PartList):
                self._parts[message.digest] = unpack_parts(message.packed)
            elif isinstance(message, Desired):
                launches = tuple(map(self._whole, message.launches))
                self._peers = {(one.job, one.attempt): one.peers for one in launches}
                digests = (one.part_list for one in message.launches if one.part_list)
                self._parts = {digest: self._parts[digest] for digest in digests}
                yield replace(message, launches=launches)
            else:
                yield message

    def _whole(self, launch: Launch) -> Launch:
        peers = launch.peers or self._peers.get((launch.job, launch.attempt))
        parts = self._parts.get(launch.part_list) if launch.part_list else launch.parts
        if not peers or parts is None:
            what = "parts" if peers else "peers"
            raise FrameError(f"job {launch.job} came without its list of {what}")
        return replace(launch, peers=peers, parts=parts, part_list=b"")
