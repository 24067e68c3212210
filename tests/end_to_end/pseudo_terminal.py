"""A command on a real terminal, at which a test types."""

import os
import select
import subprocess
import termios

from tests.waiting import DEADLINE_S, eventually


class PseudoTerminal:
    def __init__(self, *command: str, rows: int = 24, columns: int = 80) -> None:
        self._master, self._slave = os.openpty()
        self._settings = termios.tcgetattr(self._slave)
        self._screen = ""
        self.resize(rows, columns)
        self._process = subprocess.Popen(
            ["setsid", "--ctty", "env", "--default-signal", "TERM=vt100", *command],
            stdin=self._slave,
            stdout=self._slave,
            stderr=self._slave,
        )

    def type(self, keys: str) -> None:
        os.write(self._master, keys.encode())

    def resize(self, rows: int, columns: int) -> None:
        termios.tcsetwinsize(self._master, (rows, columns))

    def expect(self, *texts: str) -> None:
        """Waits for each text to be shown, after the one before."""
        for text in texts:
            while text not in self._screen:
                assert select.select([self._master], [], [], DEADLINE_S)[0], (text, self._screen)
                self._screen += os.read(self._master, 4096).decode(errors="replace")
            self._screen = self._screen.partition(text)[2]

    def hang_up(self) -> None:
        """As closing its window does."""
        os.dup2(self._slave, self._master)

    def is_as_it_was(self) -> bool:
        return termios.tcgetattr(self._master) == self._settings

    def wait(self) -> int:
        eventually(lambda: self._process.poll() is not None)
        return self._process.returncode

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        os.close(self._master)
        os.close(self._slave)
