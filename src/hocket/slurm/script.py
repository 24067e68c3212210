"""Reads a batch script and its #SBATCH lines, as `sbatch` does."""

import os
import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import zip_longest
from pathlib import Path

from hocket.client.logins import NOT_TEXT
from hocket.model import patterns
from hocket.model.batch import MOST_SCRIPT_BYTES, check_size
from hocket.model.errors import HocketError
from hocket.slurm import pyxis
from hocket.slurm.commands import SBATCH, overridden
from hocket.slurm.components import after
from hocket.slurm.options import Options, cannot_honour, opposite

SUFFIXES = ".sbatch", ".slurm"

_DIRECTIVE = patterns.lazy(r"#SBATCH|#SLURM(?=\s+-)")
_NEXT_COMPONENT = re.compile(r"(?i)\s+(het|pack)job\s*(#.*)?")
_OF_ANOTHER_SCHEDULER = patterns.lazy(r"#(PBS|BSUB)(?=\s+-)")
_WORD = patterns.lazy(r"""\s*((?:\\.?|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|[^\s"'#\\])+)""")
_QUOTING = patterns.lazy(r"""\\(.?)|"((?:\\.|[^"\\])*)"|'((?:\\.|[^'\\])*)'""")


def is_batch_script(path: Path) -> bool:
    try:
        return path.is_file() and (path.suffix in SUFFIXES or any(_directives(read_script(path))))
    except OSError:
        return False


def read_script(source: Path | int) -> str:
    """From a file or a descriptor. Bytes that are not UTF-8 are kept, to be refused later."""
    is_own = isinstance(source, Path)
    with open(
        source, encoding="utf-8-sig", errors="surrogateescape", newline="", closefd=is_own
    ) as file:
        text = file.read(2 * MOST_SCRIPT_BYTES + 2)
    return text.replace("\r\n" if "\n" in text else "\r", "\n")


def check_text(script: str) -> None:
    try:
        check_size(script)
    except ValueError as error:
        raise HocketError(str(error)) from None
    if not script.strip():
        raise HocketError("the script is empty")
    if re.match(r"\s+#!\s*/", script):  # its shell and that one's options would be passed over
        raise HocketError("nothing may come before the script's #! line, not even a blank line")
    if "\0" in script:
        raise HocketError("this is a program, and not a script")
    if found := NOT_TEXT.search(script):
        line_number = script.count("\n", 0, found.start()) + 1
        raise HocketError(f"line {line_number} of the script is not UTF-8; convert it with iconv")


def options_of(script: str, given: Options) -> Options:
    """The #SBATCH lines' options, overridden by the SBATCH_ variables, and then by those given."""
    first, *others = components_of(script, [given])
    if others:
        raise cannot_honour("`#SBATCH hetjob` here", "submit the script with sbatch")
    return first


def components_of(script: str, given: Sequence[Options]) -> list[Options]:
    """Likewise for each component of a heterogeneous job."""
    lines: list[list[tuple[int, str]]] = [[]]
    for line in _directives(script):
        lines.append([]) if _NEXT_COMPONENT.fullmatch(line[1]) else lines[-1].append(line)
    found: list[Options] = []
    for own, outside in zip_longest(lines, given):
        options = _options_in(script, own or (), outside or {}, is_first=not found)
        found.append(after(found[-1], options) if found else options)
    return found


def _options_in(
    script: str, lines: Iterable[tuple[int, str]], given: Options, is_first: bool
) -> Options:
    options: Options = {}
    for line_number, line in lines:
        try:
            found, others = SBATCH.parse(_words(line), mixed=True)
            if stray := next(filter(None, others), None):  # a template may leave an empty word
                raise cannot_honour(repr(stray), "it is not an option")
        except HocketError as error:
            raise HocketError(f"line {line_number} of the script: {error}") from None
        for name in found:
            options.pop(opposite(name), None)
        again = found.keys() & options.keys() & {*pyxis.REPEATABLE}
        options |= found | {name: f"{options[name]},{found[name]}" for name in again}
    outside = overridden(SBATCH.from_variables(os.environ, given, weaker=options), given)
    is_bare = is_first and not (options or "ignore-pbs" in outside)
    if is_bare and any(_directives(script, _OF_ANOTHER_SCHEDULER)):
        raise cannot_honour("#PBS and #BSUB lines", "write #SBATCH lines, or give --ignore-pbs")
    return overridden(options, outside)


def _directives(script: str, start: re.Pattern[str] = _DIRECTIVE) -> Iterator[tuple[int, str]]:
    """Those before the first command, with their lines' numbers."""
    for line_number, line in enumerate(script.split("\n"), start=1):
        if found := start.match(line):
            yield line_number, line[found.end() :]
        elif line.strip() and not line.lstrip().startswith("#"):
            break


def _words(line: str) -> list[str]:
    """Unlike in a shell, # begins a comment even within a word, and \\ works within any quotes."""
    words, end = [], 0
    while found := _WORD.match(line, end):
        words.append(_QUOTING.sub(_unquoted, found[1]))
        end = found.end()
    if line[end:].lstrip()[:1] not in ("", "#"):
        raise HocketError("a quote is not closed")
    return words


def _unquoted(part: re.Match[str]) -> str:
    return part[1] or re.sub(r"\\(.)", r"\1", part[2] or part[3] or "")
