"""The process that keeps a task's or a step's container: a child of the shim, and not of the job.

It adopts the runtime's helpers, so that the job's warning signal reaches none of them. The job may
need them to read its files while it saves.
"""

import itertools
import os
import select
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.launcher import is_shell_name
from hocket.agent.shim.orders import ContainerOrders, Json, Orders
from hocket.agent.shim.spawn import become_job
from hocket.site import linux
from hocket.site.prctl import adopt_orphans

_TAIL_BYTES = 4096
_MOST_LETTERS = 230  # of an error, so that it fits in a job's reason
_MOST_CONTAINERS = 128
_OF_THE_USER = {"HOME", "USER", "LOGNAME", "TERM"}  # which runtimes make up


def wish_variables(wish: Json) -> dict[str, str]:
    """How a runtime's command is given an image, a name and `ContainerOptions`."""
    return {f"HOCKET_CONTAINER_{name.upper()}": str(value) for name, value in wish.items()}


def yielding_names(names: Iterable[str]) -> str:
    """How the command that enters is told which variables an image may replace."""
    return " ".join(sorted({*filter(is_shell_name, names)} - _OF_THE_USER))


def _keep(orders: Orders, stdin: int | None, output: int) -> int:
    if (pid := os.fork()) == 0:
        adopt_orphans()
        become_job(orders, {}, (stdin, output, output), None)
    return pid


def _refusal(why: str) -> ValueError:
    return ValueError(f"it can have no container: {why}")


def _is_unread(pipe: int) -> bool:
    (poll := select.poll()).register(pipe, select.POLLERR)
    return bool(poll.poll(0))


class Files:
    def __init__(self, orders: Orders) -> None:
        self._path, self._folder = orders["container_folder"], -1
        with suppress(OSError):  # it is kept open so that no later folder gets its number
            self._folder = os.open(self._path, os.O_PATH)

    def are_lost(self) -> bool:
        with suppress(OSError):
            return not os.path.samestat(os.fstat(self._folder), os.lstat(self._path))
        return True


class Container:
    def __init__(self, orders: Orders, command: list[str]) -> None:
        self.files = Files(orders)
        self._output = linux.memfd_create("hocket-container")
        self.pid = _keep({**orders, "command": command}, None, self._output)

    def last_words(self) -> str:
        """The runtime's last line, and as many before it as fit. They say why it has ended."""
        offset = max(0, os.fstat(self._output).st_size - _TAIL_BYTES)
        tail = os.pread(self._output, _TAIL_BYTES, offset).decode(errors="replace")
        lines = [" ".join(line.split()) for line in tail.splitlines() if line.strip()]
        while len(lines) > 1 and len("; ".join(lines)) > _MOST_LETTERS:
            del lines[0]
        return "; ".join(lines) or "the runtime gave no reason"


class StepContainers:
    """A keeper removes its container once its input is closed. For the main thread."""

    def __init__(self, orders: Orders) -> None:
        self.keepers = frozenset[int]()  # their process ids
        self.files: Files | None = None  # once there has been one
        self._orders, self._numbers = orders, itertools.count(1)
        self._latest: dict[str, tuple[int, Json]] = {}  # by name, the keeper and what was wished
        self._inputs: dict[int, int] = {}  # by keeper
        self._images: dict[str, str] = {}  # by name, that from which its files were made

    def provide(self, asked: Json, own_name: str) -> tuple[int, list[str]]:
        """For a `model.steps.StepContainer`, its keeper and the command that enters it."""
        if not (commands := self._orders["step_containers"]):
            raise _refusal("the server has no container runtime, or the job has no srun")
        name = asked.get("name") or f"/{own_name}"
        keeper, before = self._latest.get(name, (0, {}))
        wish = before | {it: asked[it] for it in asked.keys() & {"image", "name"}}
        wish |= {it: value for it, value in asked.get("options", {}).items() if it != "workdir"}
        if "name" in before and self._was_made(before["number"]):
            self._images[name] = before["image"]
        if name in self._images:  # as under Pyxis, an image counts only for a new name
            wish["image"] = self._images[name]
        if "image" not in wish:
            raise _refusal(f"none is named {name} on this server; give its image")
        if wish != before or _is_unread(self._inputs[keeper]):
            if len(self._inputs) >= _MOST_CONTAINERS:
                raise _refusal(f"the job has {_MOST_CONTAINERS} on this server")
            wish["number"] = next(self._numbers)
            keeper = self._start(commands, wish)
            self._latest[name] = keeper, wish
        where = [str(keeper), str(wish["number"]), yielding_names(asked.get("yielding", ()))]
        return keeper, commands["enter"] + where

    def release_all_but(self, used: set[int]) -> None:
        """Those with a name stay too."""
        self._latest = {k: it for k, it in self._latest.items() if "name" in it[1] or it[0] in used}
        for keeper in self._inputs.keys() - used - {it for it, _ in self._latest.values()}:
            os.close(self._inputs.pop(keeper))

    def _was_made(self, number: int) -> bool:
        return os.path.lexists(f"{self._orders['container_folder']}/{number}/shared/pid")

    def _start(self, commands: ContainerOrders, wish: Json) -> int:
        self.files = self.files or Files(self._orders)
        variables = commands["environment"] | wish_variables(wish)
        theirs, ours = os.pipe()
        with os.fdopen(theirs), Path(os.devnull).open("w") as nowhere:
            orders: Orders = {**self._orders, "command": commands["keep"], "environment": variables}
            self._inputs[keeper := _keep(orders, theirs, nowhere.fileno())] = ours
        self.keepers |= {keeper}
        return keeper
