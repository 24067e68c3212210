"""Tells whether two launchers were given the same work."""

import hashlib
import os
import re
import stat
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from hocket.agent.shim.as_the_job import as_the_job

_DIFFERS_BY_SERVER = re.compile(  # without the user's meaning to give each other work
    r"(HOCKET|SLURMD?|PET|APPTAINER|SINGULARITY|ENROOT|XDG|NCCL|GLOO|UCX|FI|TRITON|WANDB)_.*"
    r"|.*(RANK|VISIBLE_DEVICES|PORT|ADDR|CACHE(_DIR|_PATH)?|EXTENSIONS_DIR)"
    r"|PATH|HOSTNAME|TMPDIR|TE?MP|OLDPWD"
)
_PICKS_A_SHARD = re.compile(
    r"SLURM_(NODE|PROC|LOCAL)ID|SLURMD_NODENAME|HOCKET_SERVER|HOSTNAME"
    r"|(?!(LOCAL|GROUP|ROLE|CROSS)_)\w+_RANK"
)
_TASK_S_NAME = r"hocket-[0-9a-f]{16}"  # in the paths of its files in /dev/shm
_LOCAL_RANK_OPTION = re.compile(r"--local[-_]rank=\d+")
_STAMP_MINUTES = range(-10, 2)  # from now
_MOST_SOURCE_BYTES = 1 << 18


def work_digest(arguments: list[str], variables: dict[str, str], source: str = "") -> str:
    """Of a command line, its step and the user's own variables, without any time stamp of now.

    A server's number counts too if the program's `source` reads it. One that makes its own process
    group reads it for that purpose, and torchrun's variables then prevail.
    """
    read = set() if "init_process_group" in source else set(re.findall(r"\w+", source))
    own = sorted(
        (name, value)
        for name, value in variables.items()
        if not _DIFFERS_BY_SERVER.fullmatch(name)
        or (name in read and _PICKS_A_SHARD.fullmatch(name))
    )
    words = [word for word in arguments if not _LOCAL_RANK_OPTION.fullmatch(word)]
    text = repr([words, own, variables.get("SLURM_STEP_ID")])
    text = re.sub(f"{_TASK_S_NAME}|{_time_stamps()}", "", text)
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def _time_stamps() -> str:
    """A pattern for recent times, as in 14-05-59, 20250131140559 or 1738332359."""
    forms = set()
    for minute in _STAMP_MINUTES:
        at_s = time.time() + 60 * minute
        forms.add(rf"{int(at_s) // 100}\d\d")
        for at in time.localtime(at_s), time.gmtime(at_s):
            forms.add(time.strftime(r"%H\D%M\D\d\d", at))
            forms.add(time.strftime(r"(%Y|%y)?(%m\D?%d|%d\D?%m\D?%Y)\D{0,6}%H\D?%M(\D?\d\d)?", at))
    return rf"(?<!\d)({'|'.join(sorted(forms))})(\.?\d{{3,9}})?"


def program_source(pid: int, arguments: list[str]) -> str:
    """The start of the script or module that these arguments name, as that process would find it.

    It is empty unless that is a plain file, which the job may read.
    """
    names = (
        f"{word.replace('.', '/')}.py" if before == "-m" else word
        for before, word in zip(["", *arguments], arguments, strict=False)
    )
    name = next((it for it in names if it.endswith((".py", ".sh"))), "")
    with suppress(OSError), ExitStack() as stack:
        start = os.open(f"/proc/{pid}/{'root' if name.startswith('/') else 'cwd'}", os.O_PATH)
        stack.callback(os.close, start)
        stack.enter_context(as_the_job())
        stack.callback(os.close, found := os.open(name.lstrip("/"), os.O_PATH, dir_fd=start))
        if stat.S_ISREG((status := os.fstat(found)).st_mode) and status.st_size:
            with Path(f"/proc/self/fd/{found}").open(errors="replace") as file:
                return file.read(_MOST_SOURCE_BYTES)
    return ""
