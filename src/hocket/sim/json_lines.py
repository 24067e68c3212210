"""Files of one JSON object a line, read so that a mistake is told in one line."""

import gzip
import re
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from hocket.site.files import BadFile

T = TypeVar("T")


def text_lines(path: Path, errors: str = "strict") -> list[str]:
    """Those of a plain or a gzipped file."""
    opener = gzip.open if path.suffix == ".gz" else open
    try:
        with opener(path, "rt", encoding="utf-8-sig", errors=errors) as file:
            return file.read().split("\n")
    except (OSError, EOFError, UnicodeDecodeError, zlib.error) as error:
        raise BadFile(f"{path}: {getattr(error, 'strerror', None) or error}") from None


def plain_or_gzipped(plain: Path) -> Path:
    packed = plain.with_name(f"{plain.name}.gz")
    return packed if packed.exists() and not plain.exists() else plain


def read_lines(path: Path, decoder: msgspec.json.Decoder[T]) -> Iterator[tuple[int, T]]:
    """Each object, with the number of its line."""
    for number, line in enumerate(text_lines(path), 1):
        try:
            if line.strip():
                yield number, decoder.decode(line)
        except msgspec.ValidationError as error:
            problem, _, where = str(error).partition(" - at `$")
            field = ".".join(re.findall(r"\w+", where) + re.findall(r"field `(.*)`", problem))
            raise bad_line(path, number, field, problem[0].lower() + problem[1:]) from None
        except ValueError as error:
            raise bad_line(path, number, "", str(error)) from None


def write_lines(path: Path, objects: Iterable[object]) -> None:
    content = msgspec.json.Encoder().encode_lines(objects)
    path.write_bytes(gzip.compress(content, mtime=0) if path.suffix == ".gz" else content)


def bad_line(path: Path, number: int, field: str, problem: str) -> BadFile:
    return BadFile(": ".join(filter(None, [f"{path}:{number}", field, problem])))
