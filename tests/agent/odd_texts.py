"""Texts that make a careless parser slow: a few of its own words, repeated as often as allowed.

python -m tests.agent.odd_texts SEED COUNT    prints the slowest of so many for each reader
"""

import random
import sys
import time
from contextlib import suppress

from hocket.agent.executor.environment import default_variables, job_command, process_variables
from hocket.agent.shim.missing_srun import MissingSrun
from hocket.agent.shim.strict_shell import strictly
from hocket.agent.shim.unread_output import has_failed_by_itself, has_only_lost_a_peer
from hocket.model import hostlist, launchers
from hocket.model.flow_settings import assigned_in, job_factor
from hocket.model.other_jobs import may_meet_other_jobs
from hocket.model.script_cues import cues_in
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.recipes import recipe_of
from tests.agent.launches import launch

WORD_LETTERS, WORDS, COMMAND_LETTERS, SCRIPT_LETTERS = 32_768, 1024, 1 << 17, 1 << 20

SHELL = [*" \t\n\\'\"`$#;&|(){}[]<>=-/.:*a1", "$(", "$((", ") )", "${", "<<", "<<a\n", "$a", "a="]
SHELL += ["a=(", "&&", "<(", "[[ ", "a[", "case ", "if ", "{ ", "$'", "\\\n", "-a", "--a", "a "]
OF_LAUNCHERS = ["conda run ", "mpirun", "torchrun", "deepspeed", "python", "python -u ", "env"]
OF_LAUNCHERS += ["-n", "-m", "-p", "a.py", "a.sh", "sh", "-c", "--no-", "$(which ", "bin/", "NAME"]
OF_LAUNCHERS += ["accelerate", "launch", "--rdzv-endpoint", "--num_machines", "exec ", "2>", "_"]
OF_SCRIPTS = ["PATH=", "$PATH", "env ", "srun ", "show ", "--nnodes", "--nnodes=$a", "unset "]
OF_SCRIPTS += ["NCCL_SOCKET_NTHREADS", "NCCL_SOCKET_NTHREADS=", "a=$a", "${a:-", "--nnodes=", "$a-"]
OF_OUTPUT = ["gloo", "Error", "Signal ", "a/", "a: ", "srun", "[a]:", "Connection "]


def odd_text(rng, words, letters):
    before, unit, after = ("".join(rng.choices(words, k=rng.randint(it, 3))) for it in (0, 1, 0))
    room = letters - len(before + after)
    if rng.random() < 0.25:  # two runs, as of brackets that close again
        depth, closer = rng.choice([40, room]), "".join(rng.choices(words, k=rng.randint(1, 2)))
        depth = min(depth, room // len(unit + closer))
        return before + unit * depth + closer * depth + after
    return before + unit * (room // len(unit)) + after


def odd_command(rng):
    words = rng.choice([OF_LAUNCHERS, OF_LAUNCHERS + SHELL])
    first = rng.choice([["env"], ["sh", "-c"], ["python"], ["$a"]])
    letters = rng.choice([WORD_LETTERS, 1000, 100])
    text = rng.choice(["", "", "a=", "-"]) + odd_text(rng, words, letters - 2)
    short = rng.choices([*OF_LAUNCHERS, "$a", "--a", "a="], k=rng.randint(1, 3))
    count = min(COMMAND_LETTERS // letters, WORDS // 2)
    return tuple([*first, *[text] * count, *short * WORDS][:WORDS])


def read_command(command):
    """As a replica and an agent do."""
    launchers._in_command.cache_clear()
    job = launch(command=command, accelerators=2, slots=(0, 1))
    job_command(job), process_variables(job), default_variables(job)
    recipe_of(job.spec), may_meet_other_jobs(job.spec), job_factor({}, job.spec.code, {})


def read_script(script):
    cues_in(script), assigned_in(script), may_meet_other_jobs(JobSpec(("a",)), [script])
    shim = MissingSrun({"script": "PATH=/bin\n" + script, "folder": "/"})
    shim.hear(b"a: srun: not found\n")


def read_after_save(text):
    with suppress(RecursionError, ValueError):  # which fails the command
        strictly(text)


def read_output(text):
    has_only_lost_a_peer(text.encode()), has_failed_by_itself(text.encode())
    MissingSrun({"script": "true", "folder": "/"}).hear(text.encode())


def read_hosts(text):
    with suppress(ValueError):
        hostlist.expand(text, hostlist.MOST_EXCLUDED)


READERS = {
    "command": (read_command, odd_command),
    "script": (read_script, lambda rng: odd_text(rng, SHELL + 3 * OF_SCRIPTS, SCRIPT_LETTERS)),
    "after_save": (read_after_save, lambda rng: odd_text(rng, SHELL, 4096)),
    "output": (read_output, lambda rng: odd_text(rng, SHELL + 4 * OF_OUTPUT, 1 << 16)),
    "hosts": (read_hosts, lambda rng: odd_text(rng, [*"[],-a1 ", "[1-2]", "[1]"], 4096)),
}


def cpu_s(read, text):
    """Of this thread alone, so a busy machine adds little."""
    began_s = time.thread_time()
    read(text)
    return time.thread_time() - began_s


def slowest(kind, seed, count):
    read, make = READERS[kind]
    texts = (make(random.Random(f"{seed} {number}")) for number in range(count))
    return max((cpu_s(read, text), number) for number, text in enumerate(texts))


if __name__ == "__main__":
    for name in READERS:
        sys.stdout.write(
            "{}: {:.2f} s, for number {}\n".format(name, *slowest(name, *map(int, sys.argv[1:])))
        )
