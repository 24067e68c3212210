"""Decodes an entry of the log. One of an earlier format gets today's commands, and its rules."""

from typing import Any, ClassVar

from msgspec import msgpack

from hocket.model.formats import STATE, Decoder
from hocket.scheduler.core.state.commands import Entry
from hocket.scheduler.core.state.replaceable import Rules
from hocket.scheduler.upgrade.format_6 import FORMAT_6
from hocket.scheduler.upgrade.rules import FORMAT_1, FORMAT_5
from hocket.scheduler.upgrade.specs import migrate_spec

# A command is an array that begins with its name. These places held flags that format 1 lacked and
# format 5 always set, so the format says as much.
_FLAGS = {
    "Decided": slice(4, 8),
    "AbortGang": slice(3, 4),
    "Reported": slice(5, 6),
    "RemoveServer": slice(2, 4),
}


class _EntryOfFormat1(Entry, frozen=True):
    rules: ClassVar[Rules] = FORMAT_1


class _EntryOfFormat5(Entry, frozen=True):
    rules: ClassVar[Rules] = FORMAT_5


class _EntryOfFormat6(Entry, frozen=True):
    rules: ClassVar[Rules] = FORMAT_6


_FORMAT_6 = msgpack.Decoder(_EntryOfFormat6)
_PRESENT = Decoder[Entry](STATE, "the store's log", Entry)
_EARLIER: dict[bytes, "msgpack.Decoder[Entry]"] = {
    b"\x01": msgpack.Decoder(_EntryOfFormat1),
    b"\x05": msgpack.Decoder(_EntryOfFormat5),
}


def decode_entry(data: bytes) -> Entry:
    if data[:1] == b"\x06":
        return _FORMAT_6.decode(data[1:])
    if (decoder := _EARLIER.get(data[:1])) is None:
        return _PRESENT.decode(data)
    entry = msgpack.decode(data[1:])
    for _ticket, command in entry[4]:
        _translate(command)
    return decoder.decode(msgpack.encode(entry))


def _translate(command: list[Any]) -> None:
    match command:
        case ["Once", _role, _call, inner, *_]:
            _translate(inner)
        case ["Submit", _user, _key, spec, *_]:
            spec |= migrate_spec(spec)
        case [name, *_] if name in _FLAGS:
            del command[_FLAGS[name]]
