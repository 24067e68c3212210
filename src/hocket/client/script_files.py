"""Reads the scripts that a command names, as far as the one who runs this may."""

from contextlib import suppress
from functools import cache
from pathlib import Path

from hocket.model import patterns
from hocket.model.launchers import ReadScript

MOST_SCRIPT_BYTES = 1 << 16
MOST_SCRIPTS = 16

_OTHER_INTERPRETER = patterns.lazy(r"#!(?!.*sh\b)")
_SCRIPT_NAME = patterns.lazy(r"(?<![\w./-])(?:[\w./-]+\.(?:ba)?sh\b|\./[\w./-]+)")
_COMMENT = patterns.lazy(r"(^|\s)#.*")


def readers(workdir: str | None) -> tuple[ReadScript, ReadScript]:
    """Of any file, and of shell scripts alone."""

    @cache
    def read(name: str) -> str:
        with suppress(OSError):
            if (path := Path(workdir or "", name)).is_file():
                with path.open("rb") as file:
                    return file.read(MOST_SCRIPT_BYTES).decode(errors="replace")
        return ""

    def read_shell_script(name: str) -> str:
        text = read(name)
        return (
            "" if name.endswith(".py") or "\0" in text or _OTHER_INTERPRETER.match(text) else text
        )

    return read, read_shell_script


def with_its_scripts(code: str, read_shell_script: ReadScript) -> list[str]:
    """Shell code, and then the scripts that it names at any depth, all without comments."""
    texts, seen = [_COMMENT.sub("", code)], set[str]()
    for text in texts:  # which grows
        for name in _SCRIPT_NAME.findall(text):
            if name not in seen and len(seen) < MOST_SCRIPTS:
                seen.add(name)
                texts.append(_COMMENT.sub("", read_shell_script(name)))
    return texts
