"""`--after-save` fails if any of its parts does, and means otherwise what it means to a shell."""

import random
import shutil
import subprocess

import pytest

from hocket.agent.shim.strict_shell import jobs_in, strictly
from tests.known_bugs import known_bug, the_bug

FAILING = [
    "false | cat",
    "true | false | cat; echo on",
    "false | cat && echo on",
    "false && echo on; echo on",
    "true && false && echo on\necho on",
    "cd missing && echo on; echo on",
    "false &&\n # why\n echo on\necho on",
    "false || false && echo on; echo on",
    "[ -d . ] && false && echo on; echo on",
    "for each in false true; do $each && :; done",
    "for each in false true; do $each; done && echo on",
    "copy() { false; echo on; }; copy && echo on",
    "function copy { false & }; copy",
    "(false; echo on) && echo on",
    "{ false; echo on; } | cat",
    "if true; then false && :; echo on; fi",
    "case a in (b) ;; a | c) false && :; echo on;; esac",
    "case a in (a) false & esac",
    'said="$(false && :; echo on)"',
    "false &",
    "false & wait",
    "false&true&wait",
    "missing &",
    "(sleep 0.1; false; echo on) & exit 0",
    "( (sleep 0.1; false) & )",
    "(false & true & wait) &",
    "true && false && echo on & wait",
    "false | cat &",
    "trap : EXIT; exec 9>lock; false &",
    "for each in false true; do $each & done; wait",
    "echo | xargs false | cat",
    "true > >(sleep 0.1; false)",
    "cat <<END >file && false && :\n' & \nEND\necho on",
    "[ -d . ] | false && :; echo on",
    "said=`false | cat`; echo on",
    'said="`false && :; echo on`"',
    "cat <(exec false)",
    "cat <(trap : EXIT; false)",
    "echo $(((1 + (2)) << 1))\nfalse && :; echo on",
    "echo $(false)",
    "true `cp missing kept`",
    'export said="$(false | cat)"',
    "copy() { false; echo on; }; for each in $(copy); do :; done",
    "echo $(echo $(false && :))",
]
SOUND = [
    "echo $([ -e missing ] && echo off) $(false || echo on) $() $(yes | head -n 1)",
    'if [ -z "$(false)" ]; then echo on; fi; said=$(false) || echo on; echo $(false) || :',
    '[ "$(false)" ] && echo off; set +e; echo $(false); echo on >file; echo $(<file)',
    "sleep 600 >/dev/null 2>&1 & sleep 0.1; kill $(jobs -p); echo on",
    "false || echo on",
    "false && echo off || echo on",
    "false | cat || echo on",
    "[ -e missing ] && echo off && echo off; echo on",
    "if false && true; then echo off; else echo on; fi",
    "copy() { false && echo off; }; copy || echo on",
    "until true && true; do :; done; ! false | cat && echo on",
    "set +e; false && echo off; echo $?",
    "yes | head -n 1",
    "sleep 600 >/dev/null 2>&1 & sleep 0.1; kill $!; echo on",
    "{ false || echo on; } & wait $!",
    "echo 'a && b &' \"c | d\" e\\&f # g && h &",
    """echo "$(echo "a&b" | cat)" ${unset:-a&&b|c} `echo a | cat` $((1 && (2 | 4))) $'\\'&'""",
    "[[ a && b =~ a|b ]] && ((1 && 2)) && echo on 2>&1 >&1; echo &>/dev/null; echo >|file",
    "for ((at = 0; at < 2 && 1; at++)); do echo $at && :; done",
    "cat <<-'END' | cat &&\n\ta && b &\n\tEND\necho on",
    "echo a |\n cat \\\n && echo if done }",
    "echo a | while read -r line; do echo $line && :; done | cat",
    "case a in a) echo a | cat;& *) echo b && :\nesac",
    "cat <(echo on) <() - < <(exec echo on)",
    "head -n 1 <(yes); said=`yes | head -n 1`; echo $said | cat",
    "[ -e missing ] && cat <(echo off); true || cat <(echo off)",
    "for each in <(echo on); do cat $each; done",
    "shopt -s extglob\ntouch best last old; rm !(best|last); ls; case a in @(a|b)) ls | cat;; esac",
    "echo $(((1 + (2 * (3))) | 4)) $(($(echo $(echo 1)) | 2)) $[1|2] $((echo a) | cat)",
    "((((1 + 1)) | 2)) && ((echo a) | cat) && ((echo a; echo b) && (echo c))",
    "for ((at = 0; at < 2; at++)) do echo $at | cat; done; set a; for each do echo a | cat; done",
    '[[ (a && b)]] && [[ "a ]] b" && b =~ (#|b) ]] && echo [[ a | cat; echo ]]',
    "all=(if a\n# b's\n$(echo c | cat)); all[1|2]=d; echo ${all[@]} | cat",
    "case a in (esac) ;; a | esac) echo a | cat;; esac",
    "cat <<END\n\tEND\na | b && c\\\nEND\nd | e\nEND\ncat <<'END'\na\\\nEND\necho a | cat",
    "{ time -p echo a | cat || :; time echo b | cat; } 2>/dev/null; !(false) | cat",
]


def run(text, folder, path="/usr/bin:/bin"):
    """Whether it has failed, and its output."""
    ended = subprocess.run(
        strictly(text), cwd=folder, capture_output=True, check=False, env={"PATH": path}
    )
    begun, codes = jobs_in(ended.stdout)
    assert begun == len(codes), ended
    return bool(ended.returncode or any(codes)), ended.stderr.decode()


def in_bash(text, folder):
    command = "bash", "--posix", "-o", "pipefail", "-c", text
    return subprocess.run(command, cwd=folder, capture_output=True, check=False, text=True).stdout


@pytest.mark.parametrize("text", FAILING)
def test_a_failure_counts_and_nothing_follows_it(tmp_path, text):
    has_failed, output = run(text, tmp_path)
    assert has_failed and "on" not in output.split() and "syntax" not in output


@pytest.mark.parametrize("text", SOUND)
def test_one_that_is_handled_does_not_and_other_text_keeps_its_meaning(tmp_path, text):
    assert run(text, tmp_path) == (False, in_bash(text, tmp_path))


def test_a_job_can_be_killed_outright(tmp_path):
    is_tied = "[ $(wc -w </proc/$!/task/$!/children) = 2 ]"
    text = f"sleep 3600 & until {is_tied}; do :; done; kill -9 $!"
    assert not run(text, tmp_path)[0]


@known_bug("its error looks like any other")
def test_a_writer_that_outlives_the_loss_of_its_reader_is_excused_too(tmp_path):
    has_failed, _ = run("(trap '' PIPE; yes) | head -n 1", tmp_path)
    with the_bug():
        assert not has_failed


def test_without_bash_it_needs_pipefail_only_for_a_pipe(tmp_path):
    (tmp_path / "cat").symlink_to(shutil.which("cat"))
    assert run("true && echo on &", tmp_path, tmp_path) == (False, "on\n")
    for text in "false | cat", "false &", "false && :; :":
        assert run(text, tmp_path, tmp_path)[0]


FORMS = [
    *("{ A; }", "( A )", "{ A && B; }", "{ A; B; }", "{ A\nB\n}", "{ { A; } | cat; }"),
    *("{ A & wait; }", "if true; then A; fi", "for _ in 1; do A; done", "case a in a) A;; esac"),
]


def random_command(draws, depth):
    if not depth:
        return f"leaf {draws.randrange(10**9)}"
    first, second = (random_command(draws, draws.randrange(depth)) for _ in "AB")
    return draws.choice(FORMS).replace("B", second).replace("A", first)


@pytest.mark.parametrize("seed", range(30))
def test_a_random_command_fails_if_and_only_if_any_one_of_its_parts_does(tmp_path, seed):
    text = random_command(draws := random.Random(seed), 5)
    assert run(f"leaf() {{ echo $1; }}; {text}", tmp_path) == (
        False,
        printed := in_bash(f"leaf() {{ echo $1; }}; {text}", tmp_path),
    )
    assert run(f"leaf() {{ [ $1 != {draws.choice(printed.split())} ]; }}; {text}", tmp_path)[0]
