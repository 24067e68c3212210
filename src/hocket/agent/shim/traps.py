"""What a script's trap on a signal does, as far as the script's text shows.

From outside, a trap's commands look like those that follow it, and a shell goes on with its script
once the trap has returned. So the text decides whether a trap may be run after a save. It is read,
and never run. Standard library only, for the shim.
"""

import re
import signal
from typing import Literal

Trap = Literal[
    "unseen",  # there is none, or it is in a file that was not found
    "leaves",  # it ends the shell
    "notes",  # it sets a variable, on which the script itself acts
    "returns",  # as after cleaning up; or it has only an EXIT trap
]

MOST_SOURCED = 8
MOST_CALLS = 4  # deep, from a trap through the script's functions

_COMMENT = re.compile(r"(^|[ \t])#[^\n'\"]*$|^[ \t]*#.*", re.MULTILINE)
_WORD = r"""(?:'[^']*+'|"(?:\\.|[^"\\])*+"|\\.|[^\s'"\\;&|])++"""
_TRAP = re.compile(rf"""\btrap[ \t]+(?:--[ \t]+)?({_WORD})((?:[ \t]+["']?[\w${{}}]+["']?)++)""")
_SOURCE = re.compile(r"(?:^|[;&|])[ \t]*+(?:source|\.)[ \t]++([^\n;&|#]{1,256})", re.MULTILINE)
_QUOTED = re.compile(r"""'([^']*)'|"((?:\\.|[^"\\])*)"|\\(.)""")
_BETWEEN_COMMANDS = re.compile(r"[;\n]|(?<![\]\s])[ \t]*+&&")
_LEAVES = re.compile(r"(builtin )?exit( [^|&]*)?|exec [a-z/.$\"]\S+.*|kill .*(\$\$|\$BASHPID)\"?")
_ASSIGNS = re.compile(r"(export )?\w+=")


def trap_on(number: int, script: str) -> Trap:
    """Of several traps on the signal any may be in force, so it `leaves` only if they all do."""
    script = _COMMENT.sub("", script).replace("\\\n", " ")
    name = signal.Signals(number).name
    names = {name, name.removeprefix("SIG"), str(number)}
    actions = [
        _QUOTED.sub(lambda quoted: "".join(quoted.groups("")), action)
        for action, signals in _TRAP.findall(script)
        if "$" in signals or names.intersection(re.findall(r"\w+", signals.upper()))
    ]
    traps = [_commands(each, script, MOST_CALLS) for each in actions if each not in ("", "-")]
    if not traps:
        return "returns" if re.search(r"\btrap\b.*[ \t](EXIT|0)\b", script) else "unseen"
    if all(map(_leaves, traps)):
        return "leaves"
    return "notes" if any(_ASSIGNS.match(each) for trap in traps for each in trap) else "returns"


def sourced_by(script: str) -> list[str]:
    """The files that it sources. Of a path that begins with an expansion, only the rest."""
    words = (re.sub(r"[\"']", "", word).strip() for word in _SOURCE.findall(script))
    return [re.sub(r".*[$`][^/]*/", "", word) for word in words][:MOST_SOURCED]


def _commands(text: str, script: str, calls: int) -> list[str]:
    """In order. If the last one calls a function of the script, that function's take its place."""
    parts = (" ".join(part.split()).removeprefix("{ ") for part in _BETWEEN_COMMANDS.split(text))
    commands = [part for part in parts if part not in ("", "{", "}")]
    body = _function(commands[-1].split()[0], script) if commands and calls else None
    return commands if body is None else commands[:-1] + _commands(body, script, calls - 1)


def _function(name: str, script: str) -> str | None:
    name = re.escape(name)
    head = re.search(rf"(\bfunction[ \t]+{name}|(?<![\w-]){name}[ \t]*\([ \t]*\))\s*\{{", script)
    depth = 1
    for brace in re.compile("[{}]").finditer(script, head.end()) if head else ():
        depth += 1 if brace[0] == "{" else -1
        if head and not depth:
            return script[head.end() : brace.start()]
    return None


def _leaves(commands: list[str]) -> bool:
    may_return = any(re.search(r"(^|[&|]|then|else) ?return\b", each) for each in commands)
    return bool(commands and _LEAVES.fullmatch(commands[-1])) and not may_return
