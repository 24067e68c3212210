"""The text of a Python program, as far as its command line and its own imports lead.

It is read, and never run. Standard library only, for the shim.
"""

import re
from collections.abc import Callable
from pathlib import PurePosixPath

MOST_MODULES = 64

_IMPORT = re.compile(r"^[ \t]*+(?:from ([\w.]++) )?import ([\w., ]*+)", re.MULTILINE)
_TAKES_A_VALUE = "-W", "-X"


def source_of(pid: int, arguments: list[str], read_files: Callable[[list[str]], str]) -> str:
    """With the modules that it imports from its own folder."""
    folder, text, words = PurePosixPath(f"/proc/{pid}/cwd"), "", iter(arguments[1:])
    for word in words:
        if word in _TAKES_A_VALUE:
            next(words, "")
        elif re.fullmatch(r"-[a-zA-Z]*c", word):
            text = next(words, "")
            break
        elif re.fullmatch(r"-[a-zA-Z]*m", word):
            name = next(words, "")
            text = read_files(_files_of([name, f"{name}.__main__"], folder))
            break
        elif not word.startswith("-"):
            file = PurePosixPath(f"/proc/{pid}/root{word}") if word[:1] == "/" else folder / word
            folder, text = file.parent, read_files([str(file)])
            break
    modules = (
        module
        for package, names in _IMPORT.findall(text)
        for module in (package, *(f"{package}.{name}" for name in re.findall(r"[\w.]+", names)))
    )
    return "\n".join([text, read_files(_files_of(list(dict.fromkeys(modules)), folder))])


def _files_of(modules: list[str], folder: PurePosixPath) -> list[str]:
    return [f"{folder}/{name.replace('.', '/')}.py" for name in modules[:MOST_MODULES] if name]
