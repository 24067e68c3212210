import signal

import pytest

from hocket.agent.shim.traps import trap_on


@pytest.mark.parametrize(
    ("script", "trap"),
    [
        ("trap 'cp a b; exit' TERM", "leaves"),
        ('trap "cp a b && exit 143" INT SIGTERM # for a stop', "leaves"),
        ("trap exit 15; trap tidy EXIT", "leaves"),
        ("copy() {\n  cp ${a} b  # it's small\n  exit 0\n}\ntrap copy TERM", "leaves"),
        ("function end { exit 1; }\nf() { a; end; }\ntrap 'f now' TERM", "leaves"),
        ("trap 'tidy; trap - TERM; kill -TERM $$' TERM", "leaves"),
        ("trap 'stop=1' TERM", "notes"),
        ("trap 'rm -rf $scratch' EXIT INT TERM; exit", "returns"),
        ("tidy() { rm a; }\ntrap tidy TERM\nexit 0", "returns"),
        ("tidy() { [ -d a ] || return; exit; }; trap tidy TERM", "returns"),
        ("trap '[ -e a ] && exit' TERM", "returns"),
        ("trap 'cp a b || exit' TERM", "returns"),
        ("trap 'exec 2>&-' TERM", "returns"),
        ("trap exit TERM; trap tidy TERM", "returns"),
        ("trap tidy EXIT", "returns"),
        ("# trap exit TERM\ntrap exit INT", "unseen"),
    ],
)
def test_a_trap_is_said_to_leave_only_if_it_must(script: str, trap: str) -> None:
    assert trap_on(signal.SIGTERM, script) == trap
