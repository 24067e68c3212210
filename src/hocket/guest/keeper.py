"""What `hocket up` does on each node of an allocation: it runs that node's agent and replicas.

They and all jobs descend from one reaper, so nothing outlives this process, however it ends.
If the reaper is killed, `joining` ends the rest.
"""

import os
import signal
import sys
import sysconfig
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from threading import Thread

import psutil

from hocket.agent.executor.guests import COMMANDS_VARIABLE
from hocket.agent.executor.shutdown import LAST_REPORT_VARIABLE, warn_shims
from hocket.agent.shim.tags import TASK_FILES_VARIABLE
from hocket.guest.allocation import Allocation, Node, claim_ports, hold_replicas_ports
from hocket.guest.records import Records, Term
from hocket.guest.runtime import runtime_folder
from hocket.guest.steward import QUIET_S, Steward
from hocket.lab.processes import is_alive, kill, send_signal, with_descendants
from hocket.lab.reaper import Reaper
from hocket.model import words
from hocket.model.errors import HocketError
from hocket.site.slurm_commands import command_links

LOOK_EVERY_S, RESTART_AFTER_S = 0.25, 5.0
GRACE_S = 20.0  # for jobs to act on SIGTERM; Slurm's own is usually 30 s
CLEAR_UP_S = 5.0  # more, for their epilogs and reports
STOP_S = 2.0  # for an agent, a replica or a steward
NODE_VARIABLE = "HOCKET_GUEST_NODE"  # in all that the reaper starts: the path of the node's lock
ENDING_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP

_HOCKET = sys.executable, "-P", "-m", "hocket"


def keep(
    records: Records,
    allocation: Allocation,
    node: Node,
    agent_options: Sequence[str],
    tell: Callable[[str], None],
) -> bool:
    """Until a signal, or until the allocation is told to leave.

    Returns whether its steward has stopped too. That may be waiting for the shared folder.
    """
    signals: list[int] = []
    for number in ENDING_SIGNALS:
        signal.signal(number, lambda number, _: signals.append(number))
    steward, stewarding = Steward(records, allocation, tell), Future[None]()
    with ExitStack() as stack:
        stack.callback(steward.dismissed.set)
        tell(f"{node.name} brings {_share(node)} to the site in {records.site_folder}.")
        keeper = Keeper(records, allocation.name, node, agent_options, tell, stack)
        records.put_node(allocation.name, node)
        if allocation.is_first:
            Thread(target=_report_end, args=[steward.run, stewarding], daemon=True).start()
        while not signals and keeper.stays():
            if stewarding.done():
                stewarding.result()
            time.sleep(LOOK_EVERY_S)
        steward.dismissed.set()
        if not records.has_ended(allocation.name):  # or its jobs may be restarting elsewhere
            if allocation.is_first and allocation.nodes > 1:
                records.tell_to_leave(allocation.name)
            keeper.wind_up()
    return not allocation.is_first or not wait([stewarding], STOP_S).not_done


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
        self._spare_ports = stack.enter_context(ExitStack())
        hold_replicas_ports(node, self._spare_ports)
        runtime = stack.enter_context(runtime_folder())
        numbers = ",".join(file.removeprefix("nvidia") for file in node.devices)
        self._agent_options = (
            *("--single-user", "--no-cgroups", f"--runtime={runtime}"),
            *(f"--first-port={first_port}", f"--devices={numbers and f'/dev/nvidia[{numbers}]'}"),
            *agent_options,
        )
        (commands := runtime / "bin").mkdir()
        (task_files := runtime / "tasks").mkdir()
        for name, target in command_links().items():
            (commands / name).symlink_to(target)
        path = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
        places = {COMMANDS_VARIABLE: commands, TASK_FILES_VARIABLE: task_files}
        places[NODE_VARIABLE] = records.lock_of(allocation, node.name)
        self._reaper = Reaper({"PATH": path} | {name: str(it) for name, it in places.items()})
        stack.callback(self._reaper.stop)
        self._term, self._began_s = Term(), time.monotonic()
        self._server: int | None = None
        self._fault = ""  # that was last told
        self._running: dict[Path, tuple[psutil.Process, float]] = {}  # by folder, and since when

    def stays(self) -> bool:
        """Tends its processes, unless it must leave. A fault of the shared folder ends no job."""
        if not self._reaper.running:
            raise HocketError("the parent of this node's agent and jobs has been killed")
        with self._trying():
            if self._records.must_leave(self._allocation):
                return False
            self._tend()
        return True

    @contextmanager
    def _trying(self) -> Iterator[None]:
        try:
            yield
        except (HocketError, OSError, psutil.Error) as error:
            if str(error) != self._fault:
                self._tell(f"{self._node.name} will try again: {error}.")
            self._fault = str(error)

    def _tend(self) -> None:
        records, name = self._records, self._node.name
        if not (term := records.term()).hosts:
            if term.allocation == self._allocation and not records.is_ready(term, name):
                self._stop_replicas()
                records.note_ready(term, name)
            return None if term.number else self._tell_if_alone()
        if term != self._term:  # an agent reads site.toml only when it starts; its jobs run on
            kill([process for process, _ in self._running.values()])
            self._term, self._running = term, {}
        self._run_replicas()
        if self._server is None:
            self._server = records.server_of(self._allocation, name)
        if self._server is not None:
            self._run_agent(self._server)
        return None

    def _stop_replicas(self) -> None:
        """For good, since other nodes may now be given their disks."""
        folders = [self._records.replica_folder(it) for it in range(len(self._term.hosts))]
        processes = [self._running[it][0] for it in folders if it in self._running]
        kill(with_descendants(list(filter(is_alive, processes))))
        self._term = Term()
        self._stop(*folders)

    def _run_replicas(self) -> None:
        for number, host in enumerate(self._term.hosts):
            if (self._term.allocation, host) == (self._allocation, self._node.name):
                self._spare_ports.close()
                self._run(self._records.replica_folder(number), "scheduler", f"--replica={number}")

    def _run_agent(self, server: int, **variables: str) -> None:
        folder = self._records.server_folder(server)
        self._run(folder, "agent", f"--server={server}", *self._agent_options, **variables)

    def wind_up(self) -> None:
        """The jobs end, then the agent, and the replicas after the allocation's last agent."""
        records, give_up_s = self._records, time.monotonic() + GRACE_S + CLEAR_UP_S
        if self._server is not None:
            with self._trying():
                self._end_jobs(self._server, give_up_s)
        with self._trying():
            records.note_done(self._allocation, self._node.name)
            if self._running and records.must_leave(self._allocation):
                self._serve_until(lambda: records.are_all_done(self._allocation), give_up_s)
        self._stop(*self._running)

    def _end_jobs(self, server: int, give_up_s: float) -> None:
        """As in a server's shutdown; see `agent.executor.shutdown`."""
        self._stop(folder := self._records.server_folder(server))
        shims = warn_shims([folder / "data"])
        with self._trying():
            self._run_agent(server, **{LAST_REPORT_VARIABLE: "1"})
        self._serve_until(lambda: not any(it.is_alive() for it in shims), give_up_s - CLEAR_UP_S)
        for shim in shims:
            with suppress(psutil.NoSuchProcess):
                kill(with_descendants([psutil.Process(shim.pid)] if shim.is_alive() else []))
        if folder in self._running:
            self._serve_until(lambda: not is_alive(self._running[folder][0]), give_up_s)
        self._stop(folder)

    def _serve_until(self, is_over: Callable[[], bool], give_up_s: float) -> None:
        """Slurm may have sent its SIGTERM to the replicas too, so it starts them again."""
        while not is_over() and time.monotonic() < give_up_s:
            with self._trying():
                self._run_replicas()
            time.sleep(LOOK_EVERY_S)

    def _stop(self, *folders: Path) -> None:
        processes = [self._running.pop(it)[0] for it in folders if it in self._running]
        send_signal(processes, signal.SIGTERM)
        psutil.wait_procs(processes, STOP_S)
        kill(processes)

    def _run(self, folder: Path, command: str, *options: str, **variables: str) -> None:
        """Starts it, unless it runs or has only just been started."""
        if folder in self._running:
            process, since_s = self._running[folder]
            if is_alive(process) or time.monotonic() - since_s < RESTART_AFTER_S:
                return
            self._tell(f"Starting the {command} of {self._node.name} again; see {folder}/log.")
        folder.mkdir(parents=True, exist_ok=True)
        places = f"--site={self._records.site_folder}", f"--data={folder / 'data'}"
        line = [*_HOCKET, command, *places, *options]
        self._running[folder] = (
            self._reaper.spawn(line, folder / "log", variables),
            time.monotonic(),
        )

    def _tell_if_alone(self) -> None:
        if time.monotonic() - self._began_s > 4 * QUIET_S:
            self._began_s = float("inf")
            advice = f"{self._records.site_folder} must be a folder that all nodes share"
            self._tell(f"{self._node.name} waits for its allocation's first node; {advice}.")


def _report_end(work: Callable[[], None], to: Future[None]) -> None:
    try:
        work()
    except Exception as error:
        to.set_exception(error)
    else:
        to.set_result(None)


def _share(node: Node) -> str:
    kind = f"{node.model} GPU" if node.model else "emulated accelerator"
    accelerators = words.count(node.accelerators, kind) if node.accelerators else "no GPU"
    return f"{accelerators}, {words.count(node.cores, 'core')} and {node.memory_gib:,.4g} GiB"
