"""What a task's processes have open. A process can keep a reader of /proc waiting."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from threading import Thread
from typing import Generic, TypeVar

Value = TypeVar("Value")


class Reading(Generic[Value]):
    """A value that is read in a thread of its own, so that nobody waits for it."""

    def __init__(self, read: Callable[[], Value], at_first: Value) -> None:
        self._read, self._value = read, at_first
        self._reader: Thread | None = None

    def latest(self) -> Value:
        """Also has it read again."""
        if not (self._reader and self._reader.is_alive()):
            self._reader = Thread(target=self._renew, daemon=True)
            self._reader.start()
        return self._value

    def _renew(self) -> None:
        with suppress(OSError):
            self._value = self._read()


def open_files(pid: int) -> Iterator[str]:
    """Their names. Raises `PermissionError` if they are hidden."""
    with suppress(FileNotFoundError, ProcessLookupError):
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                yield str(file.readlink())
