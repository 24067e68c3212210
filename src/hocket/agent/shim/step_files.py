"""The files of an srun's own `--output` and `--error`, as its tasks' shims find them again.

A shim may add a dead step's output long afterwards, when a later step has written that file anew.
So srun leaves a mark beside each file for as long as it may lack output, and an srun that empties
a file removes the marks on it. Marks go by inode, so they do not pass to a file that replaces it.
"""

import shutil
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.output_files import packed, unpacked
from hocket.model import file_patterns

STEP_FILES_VARIABLE = "HOCKET_STEP_FILES"

_MARKS = ".hocket-srun-"
# For sh: whether the file $1 has the mark $2.
IS_MARKED = f'f=$(readlink -f -- "$1") && [ -e "${{f%/*}}/{_MARKS}$(stat -c %i -- "$f")/$2" ]'


def leave_mark(path: Path, inode: int, mark: str, is_new: bool) -> Path:
    """A folder that takes no mark costs only the output that a shim would have added."""
    marks = path.resolve().with_name(f"{_MARKS}{inode}")
    if is_new:
        shutil.rmtree(marks, ignore_errors=True)
    with suppress(OSError):
        marks.mkdir(exist_ok=True)
        (marks / mark).touch()
    return marks / mark


def remove_mark(mark: Path) -> None:
    with suppress(OSError):  # another step may have one there too
        mark.unlink()
        mark.parent.rmdir()


def described(patterns: Mapping[str, str], values: Mapping[str, object], mark: str) -> str:
    """One word for all tasks, since each one's paths would make a wide step too large."""
    fields = {letter: str(value) for letter, value in values.items()}
    return packed({**fields, **patterns, "folder": str(Path.cwd()), "mark": mark})


def file_of(variables: Mapping[str, str], stream: str, node_rank: int) -> tuple[str, str] | None:
    """The path of a task's stream and its mark, if the step has a file of its own for that."""
    fields = unpacked(variables.get(STEP_FILES_VARIABLE, ""))
    if stream not in fields:
        return None
    own = {"t": variables["SLURM_PROCID"], "N": variables["SLURMD_NODENAME"], "n": node_rank}
    values = dict.fromkeys(file_patterns.LETTERS, "") | fields | own
    return str(Path(fields["folder"], file_patterns.expand(fields[stream], values))), fields["mark"]
