"""What a script's trap on a signal does, as far as the script's text shows.

From outside, a trap's commands look like those that follow it, and a shell goes on with its script
once the trap has returned. So the text decides whether a trap may be run after a save, where
`trap_watch` cannot. It is read, and never run. Standard library only, for the shim.
"""

import re
import signal
from typing import Literal

Trap = Literal[
    "unseen",  # there is none, or it is in a file that was not found
    "leaves",  # it ends the shell, whether or not its other commands succeed
    "may leave",  # only if they do, as `cp a b && exit`
    "notes",  # it sets a variable, on which the script itself acts
    "returns",  # as after cleaning up; or it has only an EXIT trap
]

MOST_SOURCED = 8
MOST_CALLS = 4  # deep, from a trap through the script's functions
MOST_FUNCTIONS = 32  # at each depth

_COMMENT = re.compile(r"(^|[ \t])#[^\n'\"]*$|^[ \t]*#.*", re.MULTILINE)
_WORD = r"""(?:'[^']*+'|"(?:\\.|[^"\\])*+"|\\.|[^\s'"\\;&|])++"""
_TRAP = re.compile(rf"""\btrap[ \t]+(?:--[ \t]+)?({_WORD})((?:[ \t]+["']?[\w${{}}]+["']?)++)""")
_SOURCE = re.compile(r"(?:^|[;&|])[ \t]*+(?:source|\.)[ \t]++([^\n;&|#]{1,256})", re.MULTILINE)
_QUOTED = re.compile(r"""'([^']*)'|"((?:\\.|[^"\\])*)"|\\(.)""")
_PIECE = re.compile(
    r"""'[^']*+'|"(?:\\.|[^"\\])*+"|`[^`]*+`|\\.|(?<!\S)#[^\n]*+|(?:&&|\|\|?)\s*+|.""", re.DOTALL
)
_NESTING = {"(": 1, "{": 1, ")": -1, "}": -1}
_IN_A_SUBSHELL = re.compile(r"(?<!\|)\|(?!\|)|&$")
_LEAVES = re.compile(
    r"(builtin )?exit( [^|&]*)?|exec [a-z/.$\"]\S.*|kill [^|&]*(\$\$|\$BASHPID)\"?"
)
_RETURNS = re.compile(r"(^|[\n;&|{)]|then|else|do) ?return\b")
_ASSIGNS = re.compile(r"(^|[\n;&{] ?)(export )?\w+=")
_ENDS = re.compile(
    r"(^|[\n;&|{()]|\b(then|else|do|builtin|command|eval))[ \t]*+exit(?![\w.-])"
    r"""|\bexec[ \t]++[a-z/.$"]|\bkill[^\n;&|]{0,256}\$(\$|BASHPID)"""
)
_TEST = re.compile(r"\s*(! )?(\[|test\b|\(\()|.*(\]\]|\)\))\s*$")
_TRAPS_CHILDREN = re.compile(r"\btrap\b[^\n]{0,256}CHLD\b")
_DEFINES = re.compile(r"\bfunction[ \t]++([\w:.-]++)|(?<![\w:.-])([\w:.-]++)[ \t]*+\([ \t]*+\)")


def trap_on(number: int, script: str) -> Trap:
    """Of several traps on the signal any may be in force, so it `leaves` only if they all do."""
    script = _plain(script)
    traps = [_commands(each, script, MOST_CALLS) for each in _actions(number, script)]
    if not traps:
        return "returns" if re.search(r"\btrap\b.*[ \t](EXIT|0)\b", script) else "unseen"
    if all(map(_leaves, traps)):
        return "leaves"
    if any(_ASSIGNS.search(each) for trap in traps for each in trap):
        return "notes"
    return "may leave" if all(_leaves(trap) or _may_leave(trap) for trap in traps) else "returns"


def has_exit(number: int, script: str) -> bool:
    """Whether a trap on the signal, or a function that it names, has any way to end the shell."""
    script = _plain(script)
    text, seen = "\n".join(_actions(number, script)), set[str]()
    defined = {"".join(names) for names in _DEFINES.findall(script)}
    for _ in range(MOST_CALLS):
        named = defined.intersection(re.findall(r"[\w:.-]+", text)) - seen
        seen |= (named := set(sorted(named)[:MOST_FUNCTIONS]))
        text = "\n".join([text, *(_function(name, script) or "" for name in named)])
    return bool(_ENDS.search(text))


def may_be_watched(number: int, script: str) -> bool:
    """Before 5.2, bash says for ever that a trap is running once that has left by `return`.

    And after a trap on SIGCHLD it says that none is, even in the middle of another.
    """
    actions = _actions(number, script := _plain(script))
    returns = any(re.search(r"\breturn\b", each) for each in actions)
    return not (returns or _TRAPS_CHILDREN.search(script))


def returns_only_on_failure(number: int, script: str) -> bool:
    """Of a trap that `may leave`. After `[ -e told ] && exit || touch told` the save is to come."""
    script = _plain(script)
    for commands in (_commands(each, script, MOST_CALLS) for each in _actions(number, script)):
        if not _leaves(commands):
            *before, last = commands[-1].partition("||")[0].split("&&")
            if not (before and _ENDS.search(last)) or _TEST.match(before[-1]):
                return False
    return True


def sourced_by(script: str) -> list[str]:
    """The files that it sources. Of a path that begins with an expansion, only the rest."""
    words = (re.sub(r"[\"']", "", word).strip() for word in _SOURCE.findall(script))
    return [re.sub(r".*[$`][^/]*/", "", word) for word in words][:MOST_SOURCED]


def _plain(script: str) -> str:
    return _COMMENT.sub("", script).replace("\\\n", " ")


def _actions(number: int, script: str) -> list[str]:
    name = signal.Signals(number).name
    names = {name, name.removeprefix("SIG"), str(number)}
    actions = (
        _QUOTED.sub(lambda quoted: "".join(quoted.groups("")), action)
        for action, signals in _TRAP.findall(script)
        if "$" in signals or names.intersection(re.findall(r"\w+", signals.upper()))
    )
    return [each for each in actions if each not in ("", "-")]


def _commands(text: str, script: str, calls: int) -> list[str]:
    """In order. If the last is a group, or calls the script's function, theirs take its place."""
    commands, body = _split(text), None
    if commands and calls and not _IN_A_SUBSHELL.search(last := commands[-1]):
        body = _function(last.split()[0], script)
    if commands and calls and _is_group(commands[-1]):
        body = commands[-1][1:-1]
    return commands if body is None else commands[:-1] + _commands(body, script, calls - 1)


def _split(text: str) -> list[str]:
    """The commands that follow each other even if one fails. So `a && { b; c; }` is one."""
    commands: list[list[str]] = [[]]
    depth = 0
    for piece in _PIECE.findall(text):
        depth = max(depth + _NESTING.get(piece, 0), 0)  # a pattern of `case` opens nothing
        if piece in (";", "\n") and not depth:
            commands.append([])
        elif piece[:1] != "#" or piece == "#":  # which drops comments
            commands[-1].append(piece)
    texts = ("".join(pieces).strip() for pieces in commands)
    return [re.sub(r"[ \t]+", " ", each) for each in texts if each]


def _is_group(command: str) -> bool:
    return command[0] + command[-1] == "{}" and len(_split(command.replace("}", "};"))) == 1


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
    if not commands or any(map(_RETURNS.search, commands)) or _IN_A_SUBSHELL.search(commands[-1]):
        return False
    return bool(_LEAVES.fullmatch(commands[-1]))


def _may_leave(commands: list[str]) -> bool:
    return bool(commands and re.search(r"\bexit\b", commands[-1].partition("&&")[2]))
