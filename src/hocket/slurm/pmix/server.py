"""The PMIx server of one node of a step. It ends with its input."""

import itertools
import os
import shutil
import sys
import tempfile
import threading
import zlib
from functools import partial
from pathlib import Path
from queue import SimpleQueue

from hocket.model.batch import STEPS_VARIABLE
from hocket.model.errors import HocketError
from hocket.site.prctl import PMIX_SERVER_TITLE, name_thread
from hocket.slurm.pmix import messages
from hocket.slurm.pmix.library import Answer, Library
from hocket.slurm.pmix.messages import TO_SERVER, FromServer, Setup, ToServer, line_of

# Shared memory needs the same version in a task's container, and packed maps are no strings.
SETTINGS = {"PMIX_MCA_gds": "hash", "PMIX_MCA_preg": "^compress"}
OWN_EXIT_S = 2.0  # for a task to follow its program, so that the step has that exit code


class Server:
    def __init__(self, output: int) -> None:
        self._outbox = SimpleQueue[FromServer]()  # so that the library's thread never waits
        self._numbers = itertools.count()
        self._awaited: dict[int, Answer] = {}
        self._joined, self._finalized = set[int](), set[int]()
        threading.Thread(target=self._send_all, args=[output], daemon=True).start()

    def hear(self, message: ToServer, folder: str) -> None:
        match message:
            case Setup():
                self._outbox.put(self._set_up(message, folder))
            case messages.Exited(rank):
                self._outbox.put(messages.Left(rank, rank in self._joined, rank in self._finalized))
            case messages.Fetch(request, rank):
                self._library.fetch(rank, partial(self._reply, request))
            case messages.Reply(request, packed):
                self._awaited.pop(request)(packed and zlib.decompress(packed))

    def joined(self, rank: int) -> None:
        if not self._joined:
            self._outbox.put(messages.Joined())
        self._joined.add(rank)
        self._finalized.discard(rank)  # a task may run one program after another

    def finalized(self, rank: int) -> None:
        self._finalized.add(rank)

    def deserted(self, rank: int) -> None:
        timer = threading.Timer(OWN_EXIT_S, self._outbox.put, [messages.Deserted(rank)])
        timer.daemon = True
        timer.start()

    def fence(self, ranks: tuple[int, ...], data: bytes, answer: Answer) -> None:
        self._awaited[request := next(self._numbers)] = answer
        self._outbox.put(messages.Fence(request, ranks, data))

    def fetch(self, rank: int, answer: Answer) -> None:
        self._awaited[request := next(self._numbers)] = answer
        self._outbox.put(messages.Fetch(request, rank))

    def _set_up(self, setup: Setup, folder: str) -> messages.Ready | messages.Failed:
        ids = (0, 0) if setup.as_root else (os.getuid(), os.getgid())
        try:
            self._library = library = Library(
                self, setup.namespace, setup.hosts[setup.node], folder
            )
            library.register(setup.hosts, setup.ranks, setup.node)
            return messages.Ready({it: library.admit(it, *ids) for it in setup.ranks[setup.node]})
        except HocketError as error:
            return messages.Failed(str(error))

    def _reply(self, request: int, data: bytes | None) -> None:
        self._outbox.put(messages.Reply(request, None if data is None else zlib.compress(data)))

    def _send_all(self, output: int) -> None:
        with os.fdopen(output, "wb") as file:
            while True:
                file.write(line_of(self._outbox.get()))
                file.flush()


def _new_folder() -> str:
    """Containers see it, and it is removed with the job at the latest. See `shim.tags`."""
    of_the_job = Path(os.environ[STEPS_VARIABLE]).parent.with_suffix(".pmix")
    of_the_job.mkdir(0o700, exist_ok=True)
    if of_the_job.lstat().st_uid != os.getuid():
        sys.exit(f"another account has made {of_the_job}")
    return tempfile.mkdtemp(dir=of_the_job)


def main() -> None:
    name_thread(PMIX_SERVER_TITLE)
    os.environ.update(SETTINGS | dict(os.environ))
    server = Server(os.dup(1))
    os.dup2(2, 1)  # for whatever the library prints
    folder = _new_folder()
    for line in sys.stdin.buffer:
        server.hear(TO_SERVER.decode(line), folder)
    shutil.rmtree(folder, ignore_errors=True)
    os._exit(0)  # the library's thread may be calling Python


if __name__ == "__main__":
    main()
