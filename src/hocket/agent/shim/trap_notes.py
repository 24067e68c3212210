"""Empty files beside a task's prelude, by which its traps and its shim tell each other things.

failed      a trap makes it at an error, which its script's exit code may not show
finishing   the shim makes it if a trap that has begun is to run on; `Client.submit` looks for it
unguarded   and this if a trap may fail for want of a server; see `trap_functions`
"""

import os
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.orders import Orders, owner_of
from hocket.agent.shim.tags import FileKind
from hocket.agent.shim.traps import PRELUDE_VARIABLE


def has_a_trap_failed(orders: Orders) -> bool:
    with suppress(OSError):
        account, *_ = owner_of(orders) or (os.geteuid(),)
        return _path(orders, "failed").lstat().st_uid == account
    return False


def leave_note(orders: Orders, kind: FileKind) -> None:
    with suppress(OSError):
        _path(orders, kind).touch(exist_ok=False)


def _path(orders: Orders, kind: FileKind) -> Path:
    return Path(orders["environment"][PRELUDE_VARIABLE]).with_suffix(f".{kind}")
