"""The Trainer's checkpoints of stops and advised saves, which the script did not ask for.

Each has a usual name, since a script's hooks may write and read there. It is kept only until the
next save of any kind, and never counts against `save_total_limit`.
"""

import shutil
from pathlib import Path

EARLIER = "earlier-"  # before a checkpoint's name, so that `save_total_limit` does not count it
MARK = "hocket_advised"  # a file in the checkpoint


def mark(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / MARK).touch()


def is_advised(folder: Path) -> bool:
    return (folder / MARK).exists()


def set_aside(folder: Path) -> None:
    """Before a save into `folder`. The others stay whole, and `last_checkpoint` finds them."""
    for each in list(folder.parent.glob(f"checkpoint-*/{MARK}")):
        if each.parent != folder:
            aside = each.parent.with_name(EARLIER + each.parent.name)
            shutil.rmtree(aside, ignore_errors=True)
            each.parent.rename(aside)
    (folder / MARK).unlink(missing_ok=True)
