"""Random nests of shell constructs around a trainer, ended at a random moment."""

import random
import shlex

from bench.stops.shapes import under_contract
from bench.stops.trial import Case

# In these, `{}` stands for the inner script as a group of commands.
_AROUND = [
    "{}; publish",
    "{} && publish",
    "{} || publish",
    "! {}; publish",
    "{}; : >published",
    "{}; exec publish",
    "( {} ); publish",
    "if {}; then publish; else publish; fi",
    "for i in 1 2; do {}; publish; done",
    "until {}; do publish; break; done; publish",
    "f() { {}; publish; }; f",
    "time {}; publish",
    "{} & wait $!; publish",
    "{} & wait -n; publish",
    "(until [ -e finished-0 ]; do sleep 0.01; done) & {}; publish",
    "{} 2>&1 | tee log; publish",
    "{} | grep -v warning | gzip >log.gz; publish",
    "{} | (cat; publish)",
    "{} | while read -r line; do :; done; publish",
    "cat <( {} ); publish",
    "out=$( {} ); publish",
    'echo "$( {} )" >published',
]
# And in these for one quoted word.
_AROUND_A_WORD = [
    "eval {}; publish",
    "bash -c {}; publish",
    "timeout 1h bash -c {} && publish",
    "nice setsid -w bash -c {}; publish",
    "sh -c 'bash -c \"$0\"; publish' {}",
    "echo 1 | xargs bash -c {}; publish",
    'file=$(mktemp -p .); printf %s {} >"$file"; bash "$file"; publish',
    'file=$(mktemp -p .); printf %s {} >"$file"; source "$file"; publish',
    'python -Sc \'import os, sys; os.spawnlp(0, *sys.argv[1:]); open("published", "w")\' '
    "bash bash -c {}",
]
_SETTINGS = [
    "set -e",
    "set -m",
    "set -x",
    "set -uo pipefail",
    "exec > >(tee -a log)",
    "trap : TERM",
    "trap : ERR",
    "trap : DEBUG",
    "trap : CHLD TERM",
    "trap exit TERM",
    "trap return TERM",
    "trap if TERM",
    "trap wait EXIT TERM",
    "trap 'kill 0' TERM",
    "trap 'false && exit' TERM",
    "trap 'echo $((1/0))' TERM",
    "trap 'rm -f scratch' EXIT INT TERM",
    "trap '[ $? = 0 ] && publish' EXIT",
    "trap exit TERM; trap '[ $? = 0 ] && publish' EXIT",
]


def random_case(seed: int) -> tuple[Case, bool]:
    """Also whether its trainer uses the library. Three in ten are ended while they start."""
    draws, script = random.Random(seed), "train"
    for _ in range(draws.randint(1, 3)):
        around = draws.choice(_AROUND + _AROUND_A_WORD)
        inner = f"{{ {script}; }}" if around in _AROUND else shlex.quote(f" {script}")
        script = around.replace("{}", inner)
        if draws.random() < 0.7:
            script = f"{draws.choice(_SETTINGS)}; {script}"
    after_s = draws.uniform(0, 0.05) if draws.random() < 0.3 else None
    event = draws.choice(["stop", "cancel"])
    case, library = Case(script, event, after_s=after_s, save_s=0.02), draws.random() < 0.5
    is_stated = draws.random() < (0.7 if event == "stop" else 0.2)
    return under_contract(case) if is_stated else case, library
