"""The shim's code as it was when the agent started.

Another release may be installed at any time, and its shim need not understand this agent's orders.
So shims are run from an archive in memory, which each of them is given as an open file.
"""

import fcntl
import marshal
import os
import zipfile
from functools import cache
from importlib.machinery import SourceFileLoader
from importlib.util import MAGIC_NUMBER
from pathlib import Path

import hocket
from hocket.site import linux

_FILES = (
    *("__init__.py", "agent/__init__.py", "agent/timeouts.py", "agent/shim/*.py"),
    *("gate/__init__.py", "gate/channel.py", "gate/finder.py", "gate/gate.py", "gate/rule.py"),
    *("gate/sent_counter.py", "gate/tap_file.py", "gate/tap_paths.py"),
    *("model/__init__.py", "model/file_patterns.py", "model/hostlist.py", "model/job_ids.py"),
    "model/script_cues.py",
    *("site/__init__.py", "site/linux.py", "site/prctl.py", "site/signal_wait.py"),
)
_NEVER_STALE = MAGIC_NUMBER + (1).to_bytes(4, "little") + bytes(8)  # a header, as in PEP 552
_ABOVE_A_SHIM_S_FILES = 32


@cache
def shim_code() -> int:
    """The archive's descriptor. The first call reads what is installed."""
    package = Path(hocket.__file__).parent
    with os.fdopen(linux.memfd_create("hocket-shim-code"), "w+b") as file:
        with zipfile.ZipFile(file, "w") as archive:
            for path in (path for pattern in _FILES for path in package.glob(pattern)):
                name = f"hocket/{path.relative_to(package)}"
                code = SourceFileLoader(name, str(path)).get_code(name)
                archive.writestr(zipfile.ZipInfo(name), path.read_bytes())
                archive.writestr(zipfile.ZipInfo(f"{name}c"), _NEVER_STALE + marshal.dumps(code))
        return fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, _ABOVE_A_SHIM_S_FILES)
