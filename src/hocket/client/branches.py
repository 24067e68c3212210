"""Follows each way through a shell script, to see if one runs a program and none of its launchers.

Any test may go either way. A way that ends in an error does not count, and nor does a program that
runs unconditionally before the first launcher is named, which only prepares for it.

Nor does a program count that every way comes to afterwards, since it is written to follow a
launcher, unless its name says that it trains. The job's status says if no launcher then runs.
"""

import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from hocket.model import patterns
from hocket.model.launchers import Command

MOST_WAYS = 64
MOST_COMMANDS = 50_000
MOST_DEPTH = 50  # of blocks, functions and scripts within each other

_OPERATOR = patterns.lazy(r";;&?|;&|&&|\|\||\(\)")
_KEYWORDS = {"if", "then", "elif", "else", "fi", "while", "until", "do", "done", "esac", "{", "}"}
_TESTS = {"[", "[[", "test", "command", "which", "type", "hash", "grep"}
_RUNS_NOTHING = {"echo", "printf", "cat", "cp", "ls", "cd", "mkdir", "for", "[", "[[", "test"}
_ASSIGNS = {"export", "local", "declare", "typeset", "readonly"}
_ASSIGNMENT = patterns.lazy(r"(\w+)(\+?)=(.*)", re.DOTALL)
_VARIABLE = patterns.lazy(r"\$\{?(\w+)")
_PROGRAM = patterns.lazy(
    r"^(exec )?(\./\S+|\S+\.py\b)|(python[\d.]*|\$\S+|\brun)( -\S+)* (\S+\.py\b|-m (?!pip|venv))"
    r"|python[\d.]*( -[^c\s]\S*)* \$"
)
_MAY_LAUNCH = patterns.lazy(r"(\btorchrun|torch\.distributed\.\w+) ")  # behind an unknown wrapper
_TRAINS = patterns.lazy(r"(train|tune)[^\s/]*\.py\b|-m \S*(train|tune)|^(exec )?\./\S*(train|tune)")
_LAUNCHER, _PLAIN = "a launcher", "a program"

_Token = str | Command


class _Way(NamedTuple):
    has_run: str = ""  # `_LAUNCHER`, or else `_PLAIN`
    variables: frozenset[tuple[str, str]] = frozenset()  # that hold either


_Ways = set[_Way]


class _TooLong(Exception):
    pass


def may_pass_its_launchers_by(commands: Sequence[Command]) -> bool:
    try:
        return any(it.has_run == _PLAIN for it in _Follower().script(commands, {_Way()}))
    except _TooLong:
        return True


class _Follower:
    def __init__(self) -> None:
        self._due: list[_Token] = []  # the next is last
        self._ended: _Ways = set()  # by `exit` or `return`
        self._functions: dict[str, list[_Token]] = {}
        self._commands = self._depth = self._conditions = 0
        self._has_met_a_launcher = False

    def script(self, commands: Sequence[Command], ways: _Ways) -> _Ways:
        return self._call([*_tokens(commands)][::-1], ways)

    def _call(self, body: list[_Token], ways: _Ways) -> _Ways:
        outer, self._due, self._ended = (self._due, self._ended), body.copy(), set()
        ways = self._block(ways) | self._ended
        self._due, self._ended = outer
        return ways

    def _take(self, *tokens: str) -> bool:
        if is_next := bool(self._due) and self._due[-1] in tokens:
            self._due.pop()
        return is_next

    def _block(self, ways: _Ways, *ends: str) -> _Ways:
        self._depth += 1
        while self._due and self._due[-1] not in ends:
            self._commands += 1
            if self._depth > MOST_DEPTH or len(ways) > MOST_WAYS or self._commands > MOST_COMMANDS:
                raise _TooLong
            ways = self._chain(ways)
        self._depth -= 1
        return ways

    def _chain(self, ways: _Ways) -> _Ways:
        """Of `&&` and `||`. If another command than a test fails unhandled, so does the script."""
        failed: _Ways = set()
        passed_by: _Ways = set()
        succeeded: _Ways = set()
        conditions = self._conditions
        while self._due:
            is_a_test = isinstance(first := self._due[-1], Command) and _is_a_test(first.words)
            ways = self._unit(ways)
            self._conditions += is_a_test
            failed, passed_by = failed | ways, passed_by | ways if is_a_test else passed_by
            if self._take("||"):
                succeeded, ways, failed, passed_by = succeeded | ways, failed, set(), set()
            elif self._take("&&"):
                succeeded, ways = set(), ways | succeeded
            else:
                break
        self._conditions = conditions
        return ways | succeeded | passed_by

    def _unit(self, ways: _Ways) -> _Ways:
        token = self._due.pop()
        if token == "if":
            return self._branches(self._block(ways, "then"), "fi")
        if token == "case":
            return self._branches(ways, "esac")
        if token == "{":
            ways = self._block(ways, "}")
            self._take("}")
        elif isinstance(token, Command) and self._take("()"):
            if due := self._due.copy():
                self._unit(set())
            self._functions[token.words[-1]] = due[len(self._due) :]
        elif isinstance(token, Command):
            ways = self._command(token, ways)
        return ways

    def _branches(self, ways: _Ways, end: str) -> _Ways:
        taken: _Ways = set()
        self._conditions += 1
        while self._due and not self._take(end):
            is_last = self._take("else", "*")
            if self._take("elif"):
                ways = self._block(ways, "then")
            taken |= self._block(ways, *(("elif", "else") if end == "fi" else (";;",)), end)
            ways = set() if is_last else ways
            self._take(";;")
        self._conditions -= 1
        return taken | ways

    def _command(self, command: Command, ways: _Ways) -> _Ways:
        words, first = command.words, command.words[0]
        self._has_met_a_launcher |= bool(command.launchers)
        if first in _ASSIGNS or all(map(_ASSIGNMENT.fullmatch, words)):
            return {_assigned(command, it) for it in ways}
        if first in ("exit", "return"):
            self._ended |= ways if words[1:] in ([], ["0"], ["$?"]) else set()
            return set()
        if command.inner:
            ways = self.script(command.inner, ways)
        if first not in _RUNS_NOTHING:
            is_for_all = (
                not self._conditions and _has_launched(ways) and not _has_launched(self._ended)
            )
            ways = {self._after(command, it, is_for_all) for it in ways}
            for name in [it for it in words if it in self._functions]:
                body = self._functions.pop(name)  # which may call itself
                ways, self._functions[name] = self._call(body, ways), body
        if first == "exec" and not re.match(r"\d*[<>]", "".join(words[1:2]) or ">"):
            self._ended |= ways
            return set()
        return ways

    def _after(self, command: Command, way: _Way, is_for_all: bool) -> _Way:
        text = " ".join(command.words)
        held = _held_by(text, way)
        if _LAUNCHER in (way.has_run, held) or (command.launchers and not command.inner):
            return _Way(_LAUNCHER)
        is_plain = held or (
            _PROGRAM.search(text) and not (command.inner or _MAY_LAUNCH.search(text))
        )
        only_follows = is_for_all and not (held or _TRAINS.search(text))
        counts = (self._conditions or self._has_met_a_launcher) and not only_follows
        return way._replace(has_run=_PLAIN) if is_plain and counts else way


def _tokens(commands: Sequence[Command]) -> Iterator[_Token]:
    for command in commands:
        yield from (";;" if it[0] == ";" else it for it in _OPERATOR.findall(command.before))
        words = list(command.words)
        while words and words[0] in (*_KEYWORDS, "!", "*"):
            yield words.pop(0)
        if words[:1] == ["case"]:
            yield "case"
        elif words[:1] == ["function"] and words[2:3] == ["{"]:
            yield from (command._replace(words=words[:2]), "()", "{")
            yield from _tokens([command._replace(before="", words=words[3:])])
        elif words:
            yield command._replace(words=words)


def _has_launched(ways: _Ways) -> bool:
    return any(it.has_run == _LAUNCHER for it in ways)


def _is_a_test(words: Sequence[str]) -> bool:
    return words[0] in _TESTS or (len(words) == 1 and words[0].startswith("$"))


def _held_by(text: str, way: _Way) -> str:
    names = set(_VARIABLE.findall(text))
    held = {what for name, what in way.variables if name in names}
    return _LAUNCHER if _LAUNCHER in held else _PLAIN * bool(held)


def _assigned(command: Command, way: _Way) -> _Way:
    if way.has_run == _LAUNCHER:
        return way
    variables = dict(way.variables)
    for name, extends, value in (
        it.groups() for it in map(_ASSIGNMENT.fullmatch, command.words) if it
    ):
        held = _held_by(f"${name} {value}" if extends else value, way)
        text = value.replace("'", "").strip()
        is_plain = " " in text and _PROGRAM.search(text)  # one word is a path
        variables[name] = _LAUNCHER if command.launchers else held or _PLAIN * bool(is_plain)
    return way._replace(variables=frozenset(it for it in variables.items() if it[1]))
