"""Finds the Trainer's checkpoints, and keeps the last sound one while later ones are marked."""

import json
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any
from unittest.mock import patch

from hocket.gate import huggingface_advised as advised
from hocket.gate.checks.watch import this_job
from hocket.gate.durable import make_durable

STATE_FILE = "trainer_state.json"  # the last that the Trainer writes
_VERDICT, _MARKED = "hocket_verdict", "marked"  # a file in the checkpoint, and its text


def checkpoints_in(output_dir: str | os.PathLike[str]) -> list[Path]:
    """The complete ones, the latest first."""
    steps: dict[Path, int] = {}
    for prefix in "", advised.EARLIER:
        for state in Path(output_dir).glob(f"{prefix}checkpoint-*/{STATE_FILE}"):
            with suppress(ValueError, FileNotFoundError):
                steps[state.parent] = json.loads(state.read_text())["global_step"]
    return sorted(steps, key=steps.__getitem__, reverse=True)


def last_sound(output_dir: str | os.PathLike[str]) -> Path | None:
    return next((it for it in checkpoints_in(output_dir) if not is_marked(it)), None)


def is_marked(folder: Path) -> bool:
    """Whether it is of an unfinished training, and lacks some state."""
    return marked_by(folder) is not None


def marked_by(folder: Path) -> str | None:
    """The job that saved it."""
    with suppress(FileNotFoundError):
        verdict, _, job = (folder / _VERDICT).read_text().partition(" ")
        return job if verdict == _MARKED else None
    return None


def set_marked(folder: Path, is_it: bool) -> None:
    (folder / _VERDICT).write_text(f"{_MARKED} {this_job()}" if is_it else "sound")


def drop_earlier(folder: Path, only_marked: bool) -> None:
    """Removes those that were set aside, once every rank has saved into `folder`."""
    for each in list(folder.parent.glob(f"{advised.EARLIER}checkpoint-*/{advised.MARK}")):
        if is_marked(each.parent) or not only_marked:
            make_durable(folder)
            shutil.rmtree(each.parent, ignore_errors=True)


@contextmanager
def sparing_the_last_sound(output_dir: Path) -> Iterator[None]:
    """If `save_total_limit` would delete it, it is set aside until another is sound."""
    sound, usual = last_sound(output_dir), shutil.rmtree

    def remove(path: Any, *arguments: Any, **more: Any) -> None:
        if sound and Path(path).resolve() == sound.resolve():
            advised.mark(sound)
            usual(aside := sound.with_name(advised.EARLIER + sound.name), ignore_errors=True)
            sound.rename(aside)
        else:
            usual(path, *arguments, **more)

    with patch.object(shutil, "rmtree", remove):
        yield
