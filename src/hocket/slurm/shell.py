"""Finds the commands of a shell script without running it, and says which are sure to run.

Where it is in doubt, a command is not sure, or is not found.
"""

import re
from typing import NamedTuple

from hocket.model import patterns
from hocket.slurm.commands import UNKNOWN

_TOKEN = patterns.lazy(
    r"""(?P<gap>(?:[^\S\n]|\\\n)+|\#[^\n]*)
    |(?P<document><<(?!<)-?)
    |(?P<redirection>[0-9]*(?:<<<|>>|[<>][&|]?)(?!\()|&>>?)
    |(?P<operator>&&|\|\||[;&|()\n])""",
    re.VERBOSE,
)
_EXPANSION = r"(?P<unknown>`(?:\\.|[^`\\])*`|\$\{[^}]*\}|\$(?:\w+|[^\s'\"])?)"
_COMMON = rf"\\\n|(?P<inner>\$\()|(?P<quote>\")|{_EXPANSION}"
_QUOTED = patterns.lazy(rf'{_COMMON}|\\?(?P<text>.[^"\\$`]*)', re.S)
_UNQUOTED = patterns.lazy(
    rf"(?P<escapes>\$'(?:\\.|[^'\\])*')|{_COMMON}|'(?P<literal>[^']*)'?"
    r"|\\(?P<escaped>.)|(?P<text>[^\s;&|()<>\"'\\$`]+)",
    re.S,
)
_OPENS = {"if", "case", "for", "while", "until", "select", "{"}
_CLOSES = {"fi", "esac", "done", "}"}
_BEFORE_A_COMMAND = patterns.lazy(r"\w+\+?=.*|then|else|elif|do|!|time|env|nohup|command", re.S)


class ShellCommand(NamedTuple):
    line: int
    words: list[str]  # with UNKNOWN for each expansion
    is_sure: bool  # the script cannot succeed without running it


def commands_of(script: str) -> list[ShellCommand]:
    reader = _Reader(script)
    try:
        reader.read_list(is_sure=True)
    except RecursionError:
        return []
    return reader.found


class _Reader:
    def __init__(self, script: str) -> None:
        self.found: list[ShellCommand] = []
        self._text, self._at = script + "\n\n", 0
        self._documents: list[str] = []  # the last lines of the here-documents that come next
        self._may_have_ended = False

    def read_list(self, is_sure: bool) -> None:
        """Up to the end, or to the parenthesis that closes it."""
        words: list[str] = []
        blocks: list[str] = []
        start, is_conditional = self._at, False
        while self._at < len(self._text):
            runs = is_sure and not (blocks or is_conditional)
            if not (token := _TOKEN.match(self._text, self._at)):
                start = start if words else self._at
                _add(self._word(runs), words, blocks)
                continue
            self._at = token.end()
            if token["document"]:
                self._documents.append(self._word(runs))
            elif token["redirection"]:
                self._word(runs)
            elif operator := token["operator"]:
                self._end_command(start, words, runs)
                if operator in ("&&", "||"):
                    is_conditional = True
                    self._skip(r"(\s|\\\n|#.*)*")
                elif operator == "|":
                    self._skip(r"&?(\s|\\\n|#.*)*")
                elif operator == "(":
                    self.read_list(is_sure=False)  # it may be an array, or a function's body
                elif operator == ")" and "case" not in blocks:
                    return
                else:
                    is_conditional &= bool(blocks)
                while operator == "\n" and self._documents:
                    self._skip(rf"(?ms).*?(^\t*{re.escape(self._documents.pop(0))}$|\Z)")
                words = []

    def _end_command(self, start: int, words: list[str], runs: bool) -> None:
        replaces_shell = words[:1] == ["exec"]
        if words := words[replaces_shell:]:
            line = self._text.count("\n", 0, start) + 1
            self.found.append(ShellCommand(line, words, runs and not self._may_have_ended))
            fails = re.fullmatch(r"[1-9][0-9]?", "".join(words[1:]))
            self._may_have_ended |= replaces_shell or (words[0] == "exit" and not fails)

    def _word(self, runs: bool) -> str:
        self._skip(r"[ \t]*")
        word, start, is_quoted = "", self._at, False
        while part := (_QUOTED if is_quoted else _UNQUOTED).match(self._text, self._at):
            self._at = part.end()
            if part.lastgroup == "quote":
                is_quoted = not is_quoted
            elif part.lastgroup in ("unknown", "escapes", "inner"):
                word += UNKNOWN
                if part["inner"]:
                    self.read_list(runs)
            elif part.lastgroup:
                word += part[part.lastgroup]
        self._at = max(self._at, start + 1)
        return word

    def _skip(self, pattern: str) -> None:
        if found := re.compile(pattern).match(self._text, self._at):
            self._at = found.end()


def _add(word: str, words: list[str], blocks: list[str]) -> None:
    """A command's first word may instead open or close a block."""
    if words[:1] == ["function"] and word == "{":
        words.clear()
    if words:
        words.append(word)
    elif word in _OPENS:
        blocks.append(word)
    elif word in _CLOSES:
        del blocks[-1:]
    elif not _BEFORE_A_COMMAND.fullmatch(word):
        words.append(word)
