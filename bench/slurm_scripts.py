"""How many of a folder's batch scripts would be accepted with all of Slurm's commands in them.

No script is run. Each is judged for a site that has its partition, feature and type of GPU. The
commands' own code reads their arguments, with no scheduler behind it.
"""

import argparse
import io
import json
import os
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import redirect_stdout
from itertools import dropwhile
from pathlib import Path, PurePath
from unittest.mock import patch

from bench.tiny import add_tiny
from hocket.client import Client
from hocket.model.errors import HocketError
from hocket.model.pool import Pool
from hocket.model.spec import to_spec
from hocket.slurm import main as programs
from hocket.slurm import pyxis
from hocket.slurm.batch import job_fields
from hocket.slurm.commands import SBATCH, SRUN, UNKNOWN, check_one_component
from hocket.slurm.options import cannot_honour
from hocket.slurm.script import options_of, read_script
from hocket.slurm.shape import gpu_type
from hocket.slurm.shell import commands_of

_READERS = {"srun": SRUN, "sbatch": SBATCH, "salloc": SBATCH}
_ASKERS = {"squeue", "sinfo", "sacct", "scancel", "scontrol", "sacctmgr", "sshare"}
_MISSING = {"sstat", "sattach", "sreport", "sprio", "sdiag", "strigger", "sgather", "scrontab"}
_SLURMS = "|".join([*_READERS, *_ASKERS, *_MISSING])
_ASSIGNED = re.compile(r"""(?m)^[^#\n]*?\b(\w+)\+?=(?:"([^"]*)"|\(((?:[^()]|\([^()]*\))*)\))""")
_USED = re.compile(r'"\$\{(\w+)\[@\]\}"|\$\{(\w+)(?:\[[@*]\])?\}|\$(\w+)')
_BEFORE_A_COMMAND = re.compile(r"(.*/)?(time|timeout|eval|stdbuf)|-.*|[0-9]+[smhd]?|\0")
_EXPORTED = re.compile(r"(?m)^\s*export (S\w+)=[\"']?([\w,:.=-]+)[\"']?\s*$")


def refusals(script: str) -> Iterator[str]:
    try:
        _submit(script)
        SRUN.from_variables(dict(_EXPORTED.findall(script)) if "srun" in script else {}, {})
    except HocketError as error:
        yield re.sub(r"^line \d+ of the script: (srun: )?", "", str(error))
    # Also in text that a script hands to another shell.
    yield from (str(cannot_honour(it)) for it in re.findall(r"(?m)^[^#\n]*(--mpi=pmi\w*)", script))
    for _, words, _ in commands_of(_with_options_in_place(script)):
        words = list(dropwhile(_BEFORE_A_COMMAND.fullmatch, words)) or words
        try:
            _check(PurePath(words[0]).name, words[1:])
        except HocketError as error:
            yield str(error).replace(UNKNOWN, "...")


def _submit(script: str) -> None:
    options = options_of(script, {})
    kind = gpu_type(options) or options.get("constraint", "").partition("|")[0]
    name = options.get("partition", "gpu").partition(",")[0]
    pool = Pool(name=name, accelerator=kind, accelerators_per_server=8, server_gbps=400)
    to_spec(job_fields(script, ["script"], options, [pool]))


def _with_options_in_place(script: str) -> str:
    """Expands the variables that hold options or a command, with what any branch gives them."""
    values: dict[str, str] = {}
    for name, text, array in _ASSIGNED.findall(script):
        value = re.sub(r"(?m)(^|\s)#.*|\\?\n", " ", text or array)
        if re.match(rf"\s*(\$\S+\s+)?\"?(-|({_SLURMS})\s)", value):
            values[name] = f"{values.get(name, '')} {value}"
    script = re.sub(r"`([^`\n]*)`", r"$(\1)", script)
    return _USED.sub(lambda it: values.get(it[1] or it[2] or it[3], it[0]), script)


def _check(program: str, words: list[str]) -> None:
    if program in _MISSING:
        raise HocketError(f"Hocket has no `{program}`")
    if programs.asks_for_help(program, words):
        return
    if reader := _READERS.get(program):
        # A word that is only a variable may be nothing, so the options after it are read too.
        options, command = reader.parse(words)
        while command[:1] == [UNKNOWN] and command[1:2] and re.match("--|\0", command[1]):
            if command[1][2:].partition("=")[0] not in ("", *reader.treatments):
                break
            more, command = reader.parse(command[1:])
            options |= more
        check_one_component(command)
        known = {name: it for name, it in options.items() if UNKNOWN not in it}
        pyxis.step_container({"container-image": "any"} | known, ())
    elif program in _ASKERS:
        with patch.object(Client, "for_site"), redirect_stdout(io.StringIO()):
            try:
                programs.program(program)([word.replace(UNKNOWN, "1") for word in words])
            except HocketError as error:
                if not str(error).startswith("there is no "):  # the stand-in has no job or node
                    raise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="*", type=Path, default=[Path("examples")])
    parser.add_argument("--each", action="store_true", help="name each script that is refused")
    add_tiny(parser)
    options = parser.parse_args()
    os.environ["SLURM_JOB_NODELIST"] = "n1"
    reasons, accepted, scripts = Counter[str](), 0, 0
    for folder in options.folders:
        texts = {file: read_script(file) for file in sorted(folder.rglob("*")) if file.is_file()}
        found = {file: {*refusals(it)} for file, it in texts.items() if "\n#SBATCH" in it}
        for file, whys in found.items():
            reasons.update(why[:110] for why in whys)
            if whys and options.each:
                print(file, *sorted(whys), sep="\n    ")
        good = sum(not whys for whys in found.values())
        print(f"{good:4} of {len(found):4} in {folder}")
        accepted, scripts = accepted + good, scripts + len(found)
    for why, count in reasons.most_common():
        print(f"{count:4} {why}")
    print(json.dumps({"scripts": scripts, "accepted": accepted}))


if __name__ == "__main__":
    main()
