"""What a relay and a replica say to each other, in batches. `hocket.relay` has the theory.

A relay calls every replica, and every other relay, and hails each. It *lodges* with one replica,
its *home*, and only that connection carries its agents' messages. It leaves by hanging up.
Each agent's connection is a numbered *stream*.
"""

from collections import OrderedDict
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from hocket.model.bitmaps import Bitmap
from hocket.model.formats import AGENT_PROTOCOL, Decoder
from hocket.model.messages import FromAgent, PartList, PeerList, RelayPass
from hocket.model.relays import Parcel, Share
from hocket.site.identity import Credential

MAX_BATCH_BYTES = 128 * 1024 * 1024
LISTS_KEPT = 64  # at least, and as many more as fit
LISTS_BYTES = 8 * 1024 * 1024
NAME_BYTES = 256  # of each, beside its contents


class _Item(Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


class Hail(_Item, frozen=True):
    sent_s: float
    unreached: tuple[int, ...] = ()  # the replicas and relays that do not answer it, as holders
    life: int = 0  # drawn as its process started


class Lodge(_Item, frozen=True):
    pass


class Joined(_Item, frozen=True):
    stream: int
    credential: Credential  # that the agent has shown to the relay
    has_orders: bool = False  # from an earlier home


class RoomToJoin(_Item, frozen=True):
    """A home sends this again and again, at its own pace, until all have joined."""

    agents: int


class AllJoined(_Item, frozen=True):
    """Any other server that the log has at this relay has left it."""


class CallRoll(_Item, frozen=True):
    """From the leader, which need not be its home. See `roll_call`."""

    asked_s: float
    unchanged_s: float  # for so long an agent must have sent no status


class Roll(_Item, frozen=True):
    asked_s: float  # the question's, unchanged
    servers: Bitmap


class Doubted(_Item, frozen=True):
    """These servers seem to be off, until each is heard again. See `relay.blackouts`."""

    servers: Bitmap


class Said(_Item, frozen=True):
    stream: int
    message: FromAgent


class Closed(_Item, frozen=True):
    stream: int


class Hailed(_Item, frozen=True):
    sent_s: float  # the hail's, unchanged
    now_s: float  # Unix time
    relays: frozenset[Credential]  # that the replica has admitted, since no relay knows revocations
    relay_pass: RelayPass | None = None  # if a new one is due
    is_rushed: bool = False  # thousands of servers are changing, or are about to


class Shares(_Item, frozen=True):
    stream: int
    by_job: dict[str, Share]


class Told(_Item, frozen=True):
    stream: int
    frame: bytes  # for the agent; the relay does not read it


class ToldList(_Item, frozen=True):
    stream: int
    listed: PeerList | PartList  # see `RecentLists`


class ToldSpec(_Item, frozen=True):
    """A `BulkySpec`."""

    stream: int
    number: int
    checksum: int
    packed: bytes  # its spec and its submission; likewise, and the relay reads neither


class WantPing(_Item, frozen=True):
    """Pass on this agent's next ping."""

    stream: int


Up = Hail | Roll | Doubted | Lodge | Joined | AllJoined | Said | Closed | Parcel
Down = (
    Hailed
    | CallRoll
    | RoomToJoin
    | Shares
    | Told
    | ToldList
    | ToldSpec
    | WantPing
    | Closed
    | Parcel
)


class Answers(Struct, frozen=True, array_like=True):
    """No item is from a later state than `epoch` and `position`, and no later one from an older."""

    items: list[Down]
    epoch: int = 0
    position: int = 0


FROM_RELAY = Decoder[list[Up]](AGENT_PROTOCOL, "the relay's message", list[Up])
TO_RELAY = Decoder[Answers](AGENT_PROTOCOL, "the answer to this relay", Answers)


_Large = TypeVar("_Large", bound=PeerList | PartList | ToldSpec)


class RecentLists:
    """Both ends keep the same latest lists and specs, so each crosses once for a gang or a set."""

    def __init__(self) -> None:
        self._packed = OrderedDict[object, bytes]()
        self._room_bytes = LISTS_BYTES

    def shortened(self, large: _Large) -> _Large:
        if self._packed.get(_name(large)) == large.packed:
            return replace(large, packed=b"")
        return self._keep(large)

    def restored(self, large: _Large) -> _Large:
        if large.packed:
            return self._keep(large)
        return replace(large, packed=self._packed[_name(large)])

    def _keep(self, large: _Large) -> _Large:
        if (old := self._packed.pop(_name(large), None)) is not None:
            self._room_bytes += NAME_BYTES + len(old)
        self._packed[_name(large)] = large.packed
        self._room_bytes -= NAME_BYTES + len(large.packed)
        while self._room_bytes < 0 and len(self._packed) > LISTS_KEPT:
            self._room_bytes += NAME_BYTES + len(self._packed.popitem(last=False)[1])
        return large


def _name(large: PeerList | PartList | ToldSpec) -> object:
    if isinstance(large, PeerList):
        return large.job, large.attempt
    return large.checksum if isinstance(large, ToldSpec) else large.digest
