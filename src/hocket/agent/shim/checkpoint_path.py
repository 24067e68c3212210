"""Whether the checkpoint that a job named has been written, and has reached its disk.

A file counts if it is newer than the newest that was there when the stop began, so no two clocks
must agree. If finding that one takes too long, the signal is not kept waiting. The file system's
clock is then read afterwards, from a file made for the purpose, and counted back. Logs do not
count, since a job writes those without saving. They are known by their names, or by being open for
appending before the stop.
"""

import re
import time
from collections.abc import Iterable
from fnmatch import fnmatch

from hocket.agent.shim.errands import ask
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.process_tree import WrittenFile
from hocket.agent.timeouts import CHECKPOINT_SCAN_S

LOG_NAMES = "log", "log.txt", "*.log", "*.out", "*.err", "*.tfevents.*", "*.wandb", "metrics.csv"

_FILES = """PATH=/usr/bin:/bin; export LC_ALL=C; exec 2>/dev/null
[ -d "$0" ] || set --
files() {{ find -L "$0" -type f "$@"; }}
echo "newest: $({})"
"""
_NEWEST = _FILES.format("""{ echo 0; files "$@" -printf '%C@\\n'; } | sort -n | tail -n 1""")
_NEWER = _FILES.format("""files "$@" {when} -printf 1 -quit""")
# The file is named as a log, so that another server does not take it for a save.
_NOW = """PATH=/usr/bin:/bin; export LC_ALL=C; exec 2>/dev/null
[ -d "$0" ] && folder=$0 || folder=$(dirname -- "$0")
file=$(mktemp -p "$folder" .hocket-XXXXXXXX.log) || exit
echo "now: $(find "$file" -printf '%C@' -delete)"
"""
# The whole file system too, since the path may be only a file that names the save. Some, such as
# FUSE's, heed only a file's own sync. It prints the failures that lose data, and not those of a
# file that has gone, or of a file system that has no sync.
_SYNC = """PATH=/usr/bin:/bin; export LC_ALL=C
{ find -L "$0" -newerct @{since} '(' -type f -o -type d ')' -exec sync {} +
  find -H "$0" -type l -exec sync -f {} +
  sync -f "$0" || sync -f "$(dirname -- "$0")"
} 2>&1 | grep -E '^sync: .*: (Input/output error|No space left on device|Disk quota exceeded)$'
"""
# Each line of $0 is a word to expand. It exits with 0 as soon as the action succeeds.
_FOR_EACH_PATH = """exec >&2 2>/dev/null; IFS=
_look() { {action}; }
printf '%s\\n' "$0" | { while read -r _word; do (
    eval "for _path in $_word; do
        case \\$_path in /dev/shm*) ;;
            '' | -* | . | ./ | .. | / | /. | /dev/* | /proc/*) continue;; esac
        _look \\"\\$_path\\" \\"\\$@\\" && exit 0
    done"; exit 1
) && exit 0; done; exit 1; }
"""
# A time after now is by another clock, and proves nothing. BusyBox knows only whole seconds.
_HAS_A_NEW_FILE = """if find /dev/null -newerct @0 >/dev/null
then find -L "$@" -type f -newerct @{since} ! -newerct '1 second' -print -quit
else find -L "$@" -type f -exec stat -Lc %Z {} + | awk "\\$1 > {since} && \\$1 <= $(date +%s)"
fi | grep -q ."""
_LEADING_VARIABLE = re.compile(r"^\$(?:(\w+)|\{(\w+)\})")  # with no value it leads to the root
_BETWEEN_WORDS = re.compile(r"[\s;&|()<>=`]+")
_MOST_LOGS = 1000
_TICK_S = 0.01  # by which the times of files lag
_ANSWER = re.compile(r"^(?:newest|now): ([0-9]{1,12}(\.[0-9]{1,9})?)", re.MULTILINE)


class CheckpointPath:
    def __init__(self, job: Orders, limit_s: float, logs: Iterable[WrittenFile] = ()) -> None:
        """Make it before any process of the job is signalled. A renamed log is one no more."""
        self._job = job
        self._tests = no_logs(job)
        known = {(it.inode, it.path.rpartition("/")[2]) for it in logs if it.inode}
        for inode, name in sorted(known)[:_MOST_LOGS]:
            pattern = re.sub(r"[\\*?[]", r"\\\g<0>", name)
            self._tests += ["!", "(", "-inum", str(inode), "-name", pattern, ")"]
        self._began_s = time.monotonic()
        self._since = self._look(_NEWEST, min(limit_s, CHECKPOINT_SCAN_S))

    @property
    def began_s(self) -> float:
        return self._began_s

    def count_from(self, began_s: float) -> None:
        """For a save that was under way when the stop came, and after which nothing was trained."""
        self._began_s, self._since = min(began_s, self._began_s), None

    def has_changed(self, limit_s: float) -> bool:
        end_s = time.monotonic() + limit_s
        if self._since is None and (now := self._look(_NOW, limit_s)):
            self._since = f"{float(now) - (time.monotonic() - self._began_s):.6f}"
        script = _NEWER.replace("{when}", f"-newerct @{self._since}")
        return bool(self._since and self._look(script, end_s - time.monotonic()))

    def sync(self, limit_s: float) -> str:
        """Writes out what this server still holds of it. Returns why that failed, or nothing."""
        errors = self._run(_SYNC.replace("{since}", self._since or "0"), limit_s)
        if errors is None:
            cure = "raise --save-limit (for a borrower, --grace)"
            return f"its checkpoint did not reach the disk in time; {cure}"
        error = re.search(r"^sync: .*: ([A-Za-z/ ]{1,40})$", errors, re.MULTILINE)
        return f"its checkpoint could not be written out: {error[1]}" if error else ""

    def _look(self, script: str, limit_s: float) -> str | None:
        return found[1] if (found := _ANSWER.search(self._run(script, limit_s) or "")) else None

    def _run(self, script: str, limit_s: float) -> str | None:
        job = self._job
        if not (path := job["checkpoint"]):
            return ""
        return ask(job, [*job["launcher"], "/bin/sh", "-c", script, path, *self._tests], limit_s)


def search_named_paths(job: Orders, since_s: float) -> list[str]:
    """A command that succeeds if a path which `--after-save` names has a file from after that date.

    It is for where that runs. It expands variables and patterns, and runs no part of that command.
    It exits with 1 if there is none.
    """
    return _for_named_paths(job, _HAS_A_NEW_FILE.replace("{since}", f"{since_s - _TICK_S:.6f}"))


def list_named_paths(job: Orders, form: str) -> list[str]:
    """A command that prints each file under those paths to its standard error, and exits with 1."""
    return _for_named_paths(job, f"""find -L "$@" -type f -printf '{form}'; false""")


def _named_paths(command: str) -> list[str]:
    """Its words, in a form that a shell can expand without running anything."""
    words = _BETWEEN_WORDS.split(re.sub(r"['\"\\]", "", command))
    return list(dict.fromkeys(_LEADING_VARIABLE.sub(r"${\1\2:?}", it) for it in words if it))


def _for_named_paths(job: Orders, action: str) -> list[str]:
    script, words = _FOR_EACH_PATH.replace("{action}", action), _named_paths(job["after_save"])
    return ["/bin/sh", "-c", script, "\n".join(words), *no_logs(job)]


def no_logs(job: Orders) -> list[str]:
    """As tests of `find`."""
    outputs = {file["path"] for files in job["output_files"].values() for file in files}
    tests = [word for name in LOG_NAMES for word in ("!", "-name", name)]
    return tests + [word for output in sorted(outputs) for word in ("!", "-path", output)]


def has_a_log_s_name(path: str) -> bool:
    return any(fnmatch(path.rpartition("/")[2], it) for it in LOG_NAMES)
