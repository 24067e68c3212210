"""What `hocket up` does on each node of an allocation: it runs that node's agent and replicas.

They and all jobs descend from one reaper, so nothing outlives this process, however it ends.
"""

import os
import signal
import sys
import sysconfig
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Thread

import psutil

from hocket.agent.executor.guests import COMMANDS_VARIABLE
from hocket.guest.allocation import Allocation, Node, claim_ports, survey
from hocket.guest.records import Records, Term
from hocket.guest.runtime import note_agent, runtime_folder
from hocket.guest.steward import QUIET_S, Steward
from hocket.lab.processes import is_alive, kill, send_signal
from hocket.lab.reaper import Reaper
from hocket.model import words
from hocket.model.errors import HocketError
from hocket.site.slurm_commands import command_links

LOOK_EVERY_S, RESTART_AFTER_S = 0.25, 5.0
GRACE_S = 20.0  # for jobs to act on SIGTERM; Slurm's own is usually 30 s

_HOCKET = sys.executable, "-P", "-m", "hocket"
_ENDING_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP


def keep(
    records: Records,
    allocation: Allocation,
    agent_options: Sequence[str],
    tell: Callable[[str], None],
) -> None:
    """Returns on a signal, or once the allocation is told to leave."""
    signals: list[int] = []
    for number in _ENDING_SIGNALS:
        signal.signal(number, lambda number, _: signals.append(number))
    if records.must_leave(allocation.name):
        raise HocketError(f"the allocation {allocation.name} has left this site for good")
    with ExitStack() as stack:
        if allocation.is_first and allocation.nodes > 1:  # the others can do nothing without it
            stack.callback(records.tell_to_leave, allocation.name)
        node, stewarding = survey(allocation.node, os.environ), Future[None]()
        tell(f"{node.name} brings {_share(node)} to the site in {records.site_folder}.")
        keeper = Keeper(records, allocation.name, node, agent_options, tell, stack)
        records.put_node(allocation.name, node)
        if allocation.is_first:
            work = Steward(records, allocation, tell).run
            Thread(target=_report_failure, args=[work, stewarding], daemon=True).start()
        while not signals and keeper.stays():
            if stewarding.done():
                stewarding.result()
            time.sleep(LOOK_EVERY_S)
        if not records.has_ended(allocation.name):  # or its jobs may be restarting elsewhere
            keeper.wind_up()
    tell(f"{node.name} has left. The queue stays in {records.site_folder}.")


class Keeper:
    def __init__(
        self,
        records: Records,
        allocation: str,
        node: Node,
        agent_options: Sequence[str],
        tell: Callable[[str], None],
        stack: ExitStack,
    ) -> None:
        self._records, self._allocation, self._node, self._tell = records, allocation, node, tell
        first_port, claim = claim_ports()
        stack.enter_context(claim)
        self._runtime = stack.enter_context(runtime_folder())
        numbers = ",".join(file.removeprefix("nvidia") for file in node.devices)
        self._agent_options = (
            *("--single-user", "--no-cgroups", f"--runtime={self._runtime}"),
            *(f"--first-port={first_port}", f"--devices={numbers and f'/dev/nvidia[{numbers}]'}"),
            *agent_options,
        )
        (commands := self._runtime / "bin").mkdir()
        for name, target in command_links().items():
            (commands / name).symlink_to(target)
        path = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
        self._reaper = Reaper({"PATH": path, COMMANDS_VARIABLE: str(commands)})
        stack.callback(self._reaper.stop)
        self._term, self._began_s = Term(), time.monotonic()
        self._server: int | None = None
        self._fault = ""  # that was last told
        self._running: dict[Path, tuple[psutil.Process, float]] = {}  # by folder, and since when

    def stays(self) -> bool:
        """Tends its processes, unless it must leave. A fault of the shared folder ends no job."""
        if not self._reaper.running:
            raise HocketError("the parent of this node's agent and jobs has been killed")
        try:
            if self._records.must_leave(self._allocation):
                return False
            self._tend()
        except (HocketError, OSError, psutil.Error) as error:
            if str(error) != self._fault:
                self._tell(f"{self._node.name} will try again: {error}.")
            self._fault = str(error)
        return True

    def _tend(self) -> None:
        records = self._records
        if not (term := records.term()).hosts:
            return None if term.number else self._tell_if_alone()
        if term != self._term:  # an agent reads site.toml only when it starts; its jobs run on
            kill([process for process, _ in self._running.values()])
            self._term, self._running = term, {}
        for replica, host in enumerate(term.hosts):
            if (term.allocation, host) == (self._allocation, self._node.name):
                self._run(records.replica_folder(replica), "scheduler", f"--replica={replica}")
        if self._server is None:
            if (server := records.server_of(self._allocation, self._node.name)) is None:
                return None
            note_agent(self._runtime, records.server_folder(server) / "data")
            self._server = server
        folder = records.server_folder(self._server)
        return self._run(folder, "agent", f"--server={self._server}", *self._agent_options)

    def wind_up(self) -> None:
        """A shim takes SIGTERM for a shutdown: it warns its job, and believes no exit after it."""
        own = [process for process, _ in self._running.values()]
        send_signal(own, signal.SIGTERM)
        give_up_s = time.monotonic() + GRACE_S
        warned = set(own)
        with suppress(psutil.Error):
            while time.monotonic() < give_up_s:
                children = list(filter(is_alive, self._reaper.process.children()))
                send_signal(set(children) - warned, signal.SIGTERM)
                warned.update(children)
                if not children:
                    return
                time.sleep(LOOK_EVERY_S)

    def _run(self, folder: Path, command: str, *options: str) -> None:
        """Starts it, unless it runs or has only just been started."""
        if folder in self._running:
            process, since_s = self._running[folder]
            if is_alive(process) or time.monotonic() - since_s < RESTART_AFTER_S:
                return
            self._tell(f"Starting the {command} of {self._node.name} again; see {folder}/log.")
        folder.mkdir(parents=True, exist_ok=True)
        places = f"--site={self._records.site_folder}", f"--data={folder / 'data'}"
        process = self._reaper.spawn([*_HOCKET, command, *places, *options], folder / "log")
        self._running[folder] = process, time.monotonic()

    def _tell_if_alone(self) -> None:
        if time.monotonic() - self._began_s > 4 * QUIET_S:
            self._began_s = float("inf")
            advice = f"{self._records.site_folder} must be a folder that all nodes share"
            self._tell(f"{self._node.name} waits for its allocation's first node; {advice}.")


def _report_failure(work: Callable[[], None], to: Future[None]) -> None:
    try:
        work()
    except Exception as error:
        to.set_exception(error)


def _share(node: Node) -> str:
    kind = f"{node.model} GPU" if node.model else "emulated accelerator"
    accelerators = words.count(node.accelerators, kind) if node.accelerators else "no GPU"
    return f"{accelerators}, {words.count(node.cores, 'core')} and {node.memory_gib:,.4g} GiB"
