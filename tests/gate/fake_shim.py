"""The shim's end of $HOCKET_STOPS, for tests of trainers."""

import json
import socket
import tempfile
import time
from contextlib import suppress


class FakeShim:
    def __init__(self):
        self.save_limit_s = 300
        self._folder = tempfile.TemporaryDirectory()
        self.path = f"{self._folder.name}/stops"
        self._listener = socket.create_server(self.path, family=socket.AF_UNIX)
        self._listener.setblocking(False)
        self._heard = {}
        self._asks, self._order = 0, {"ask": 0, "force": False}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for each in self._listener, *self._heard:
            each.close()
        self._folder.cleanup()

    def ask(self, force=False):
        """Returns the ask's number."""
        self._asks += 1
        self._send({"ask": self._asks, "force": force, "left_s": self.save_limit_s})
        return self._asks

    def call_off(self):
        self._send({"ask": 0, "force": False})

    @property
    def said(self):
        """The last message of each trainer that is registered."""
        self._accept()
        for trainer in list(self._heard):
            with suppress(BlockingIOError):
                with suppress(ConnectionError):
                    while data := trainer.recv(65_536, socket.MSG_DONTWAIT):
                        self._heard[trainer] += data
                del self._heard[trainer]
                trainer.close()
        return [json.loads(lines.splitlines()[-1]) for lines in self._heard.values() if lines]

    def wait_for(self, state, trainers=1, **fields):
        """Returns the first trainer's message, once all of theirs have these fields."""
        wanted, until_s = {"state": state, **fields}.items(), time.monotonic() + 60
        while sum(wanted <= each.items() for each in self.said) < trainers:
            assert time.monotonic() < until_s, self.said
            time.sleep(0.01)
        return self.said[0]

    def _accept(self):
        with suppress(BlockingIOError):
            while True:
                self._heard[trainer := self._listener.accept()[0]] = b""
                self._tell(trainer)

    def _send(self, order):
        self._accept()
        self._order = order
        for trainer in self._heard:
            self._tell(trainer)

    def _tell(self, trainer):
        line = json.dumps(self._order | {"save_limit_s": self.save_limit_s}) + "\n"
        with suppress(ConnectionError):
            trainer.sendall(line.encode())
