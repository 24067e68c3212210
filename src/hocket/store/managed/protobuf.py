"""As much of protocol buffers as etcd's log and answers need: numbers and strings of bytes."""

from collections.abc import Iterator

Fields = dict[int, int | bytes]


def fields(message: bytes) -> Iterator[tuple[int, int | bytes]]:
    """Raises `IndexError` at a number that is cut short. A string that is comes out short."""
    at = 0
    while at < len(message):
        tag, at = read_varint(message, at)
        value, at = read_varint(message, at)
        if tag % 8 == 0:
            yield tag // 8, value
        else:
            yield tag // 8, message[at : at + value]
            at += value


def decode(message: bytes) -> Fields:
    return dict(fields(message))


def decode_whole(message: bytes) -> Fields:
    """Raises `ValueError` unless the message is just what etcd writes for those fields."""
    if encode(found := decode(message)) != message or 0 in found:
        raise ValueError("it is not a protocol buffer")
    return found


def repeated(message: bytes, number: int) -> Iterator[bytes]:
    return (one for field, one in fields(message) if field == number and isinstance(one, bytes))


def text(message: Fields, number: int) -> bytes:
    value = message.get(number)
    return value if isinstance(value, bytes) else b""


def whole_number(message: Fields, number: int) -> int:
    value = message.get(number)
    return value if isinstance(value, int) else 0


def encode(message: Fields) -> bytes:
    return b"".join(
        varint(number * 8) + varint(value)
        if isinstance(value, int)
        else varint(number * 8 + 2) + varint(len(value)) + value
        for number, value in message.items()
    )


def read_varint(message: bytes, at: int) -> tuple[int, int]:
    if (value := message[at]) < 0x80:
        return value, at + 1
    for shift in range(7, 70, 7):
        value += (digit := message[at := at + 1]) - 1 << shift  # which clears the last top bit
        if digit < 0x80:
            return value, at + 1
    raise IndexError("a number is longer than 64 bits")


def varint(value: int) -> bytes:
    digits = bytearray()
    while value >= 0x80:
        digits.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*digits, value])
