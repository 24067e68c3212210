"""Reading the files that people write, so that a mistake is told in one line."""

import json
import os
import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from hocket.model.errors import HocketError
from hocket.model.spec import in_words

T = TypeVar("T")

YAML_SUFFIXES = ".yaml", ".yml"

Field = Sequence[str | int]  # the path to a value, such as ("servers", 2, "rack")


class BadFile(HocketError):
    """Its message is one line that names the file and, where they are known, the line and field."""


def read_text(path: Path, errors: str = "strict") -> str:
    try:
        return path.read_text("utf-8-sig", errors)
    except OSError as error:
        raise BadFile(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise BadFile(f"{path}: this is not UTF-8 text") from None


def read_toml(path: Path, shape: type[T]) -> T:
    try:
        return msgspec.convert(tomllib.loads(read_text(path)), shape)
    except tomllib.TOMLDecodeError as error:
        found = re.search(r"at line (\d+)", str(error))
        line = found[1] if found else len(path.read_bytes().splitlines())
        raise BadFile(f"{path}:{line}: {error}") from None
    except msgspec.ValidationError as error:
        problem, _, where = str(error).partition(" - at `$")
        field = [key or int(index) for key, index in re.findall(r"\.(\w+)|\[(\d+)\]", where)]
        field += re.findall(r"field `(.*)`", problem)
        problem = in_words(ValueError(problem)) if "regex" in problem else problem
        raise bad_field(path, field, problem[0].lower() + problem[1:]) from None


def read_json(path: Path, shape: type[T]) -> T:
    try:
        return _as(shape, json.loads(path.read_bytes()), path)
    except OSError as error:
        raise BadFile(f"{path}: {error.strerror}") from None
    except (ValueError, RecursionError) as error:
        raise BadFile(f"{path}: this is not JSON: {error}") from None


def read_yaml(path: Path, shape: type[T]) -> T:
    """Every value is read as text, so that a name such as `no` or `010` stays what it is."""
    import yaml

    def mapping(loader: Any, node: Any) -> object:
        """The library would keep only the last value of a repeated key."""
        content, seen = loader.construct_mapping(node), set()
        for key, _ in node.value:
            if key.value in seen:
                raise BadFile(f"{path}:{key.start_mark.line + 1}: {key.value} is given twice")
            seen.add(key.value)
        return content

    try:
        loader = yaml.BaseLoader(path.read_bytes())
        loader.yaml_constructors = {loader.DEFAULT_MAPPING_TAG: mapping}
        return _as(shape, loader.get_single_data(), path)
    except OSError as error:
        raise BadFile(f"{path}: {error.strerror}") from None
    except (yaml.YAMLError, RecursionError) as error:
        raise BadFile(f"{path}: this is not YAML: {' '.join(str(error).split())}") from None


def _as(shape: type[T], content: object, path: Path) -> T:
    try:
        return msgspec.convert(content, shape)
    except msgspec.ValidationError as error:
        raise BadFile(f"{path}: {error}") from None


def bad_field(path: Path, field: Field, problem: str) -> BadFile:
    name = "".join(f"[{step}]" if isinstance(step, int) else f".{step}" for step in field)
    return BadFile(f"{path}:{_line_of(path, field)}: {name.lstrip('.')}: {problem}")


def _line_of(path: Path, field: Field) -> int:
    """The line that sets a field, or else the line of the table that lacks it."""
    lines = read_text(path).splitlines()
    line, key = 0, ""
    for step in field:
        key = step if isinstance(step, str) else key
        pattern = re.compile(rf"""\s*\[*["']?{re.escape(key)}["']?\s*[\]=]""")
        matches = [number for number in range(line, len(lines)) if pattern.match(lines[number])]
        wanted = step if isinstance(step, int) else 0
        if wanted >= len(matches):
            break
        line = matches[wanted]
    return line + 1


def write_secret(path: Path, content: bytes) -> None:
    """Write a file that only its owner can read, from the first byte."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
