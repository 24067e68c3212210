import signal

import pytest

from hocket.agent.shim.traps import has_exit, trap_on


@pytest.mark.parametrize(
    ("script", "trap"),
    [
        ("trap 'cp a b; exit' TERM", "leaves"),
        ('trap "cp a b && exit 143" INT SIGTERM # for a stop', "may leave"),
        ('trap "cp a b; exit 143" INT SIGTERM # for a stop', "leaves"),
        ("trap 'cp a b && rm a; exit' TERM", "leaves"),
        ("trap '{ cp a b; exit; }' TERM", "leaves"),
        ("trap 'case $a in b) c;; esac; tar c a | (cd b; tar x) 2>&1; exit' TERM", "leaves"),
        ("f() { exit; }; trap 'f >log 2>&1' TERM", "leaves"),
        ("f() {\n cp a b # it's small\n exit # that's all\n}\ntrap f TERM", "leaves"),
        ("trap 'exec cp a b 2>&1' TERM", "leaves"),
        ("trap 'cp a b && { echo done; exit; }' TERM", "may leave"),
        ("trap '{ cp a b; } && { echo done; exit; }' TERM", "may leave"),
        ("f() {\n cp a b &&\n  exit\n}\ntrap f TERM", "may leave"),
        ("f() {\n cp a b || {\n  echo no\n  exit 1\n }\n}\ntrap f TERM", "returns"),
        ("f() {\n cp a b ||\n  exit\n}\ntrap f TERM", "returns"),
        ("f() { cp a b; exit; }; trap 'f 2>&1 | tee log' TERM", "returns"),
        ("f() { exit; }; trap 'cp a b && f' TERM", "returns"),
        ("f() { exit; }; trap 'f &' TERM", "returns"),
        ("f() { cp a b || { echo no; return; }; exit; }; trap f TERM", "returns"),
        ("trap '(cp a b; exit 1)' TERM", "returns"),
        ("trap 'exec cp a b | tee log' TERM", "returns"),
        ("trap 'echo \"stopped; exit 1\"' TERM", "returns"),
        ("trap 'kill $pid && kill $$' TERM", "returns"),
        ("trap 'touch a && stop=1' TERM", "notes"),
        ("trap exit 15; trap tidy EXIT", "leaves"),
        ("copy() {\n  cp ${a} b  # it's small\n  exit 0\n}\ntrap copy TERM", "leaves"),
        ("function end { exit 1; }\nf() { a; end; }\ntrap 'f now' TERM", "leaves"),
        ("trap 'tidy; trap - TERM; kill -TERM $$' TERM", "leaves"),
        ("trap 'stop=1' TERM", "notes"),
        ("trap 'rm -rf $scratch' EXIT INT TERM; exit", "returns"),
        ("tidy() { rm a; }\ntrap tidy TERM\nexit 0", "returns"),
        ("tidy() { [ -d a ] || return; exit; }; trap tidy TERM", "returns"),
        ("trap '[ -e a ] && exit' TERM", "may leave"),
        ("trap 'cp a b || exit' TERM", "returns"),
        ("trap 'exec 2>&-' TERM", "returns"),
        ("trap exit TERM; trap tidy TERM", "returns"),
        ("trap tidy EXIT", "returns"),
        ("# trap exit TERM\ntrap exit INT", "unseen"),
    ],
)
def test_a_trap_is_said_to_leave_only_if_it_must(script: str, trap: str) -> None:
    assert trap_on(signal.SIGTERM, script) == trap
    assert has_exit(signal.SIGTERM, script) or "leave" not in trap


@pytest.mark.parametrize(
    ("script", "has"),
    [
        ("trap 'if cp a b; then exit 0; else exit 1; fi' TERM", True),
        ("trap 'code=$?; cp a b && exit $code' TERM", True),
        ("end() { exit; }; function f { end; }; trap 'cp a b && f | tee log' TERM", True),
        ("trap 'cp a b; trap - TERM; kill -- -$$' TERM", True),
        ("f() { f; }; g() { exit; }; trap f TERM; trap g INT; exit", False),
        ("trap 'kill $pid; exec 2>&-; wait' TERM", False),
        ("trap 'case $a in b) exit;; esac' TERM", True),
        ("trap 'echo \"all will exit\"; touch exit.flag; wait' TERM", False),
    ],
)
def test_an_exit_is_found_anywhere_in_a_trap(script: str, has: bool) -> None:
    assert has_exit(signal.SIGTERM, script) == has
