"""A task's steps: the requests about them, their start and their end. See `model.steps`.

Requests come on threads of their own. Only the shim's main thread forks, and only from the loop in
which it waits for an order to stop. So no step starts once the task has been told to end, and a
step's processes are the shim's children, to be warned, killed and proven gone like any other.

A request from the job itself has been checked by nobody. Whatever is wrong with one must end as a
refusal, or in the forked process.
"""

import binascii
import os
import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from itertools import takewhile
from queue import SimpleQueue
from typing import NamedTuple

from hocket.agent.shim.batch_folder import DEPUTY_OPTION, asks_for_requeue, count_a_step
from hocket.agent.shim.container import StepContainers
from hocket.agent.shim.exports import Exports
from hocket.agent.shim.job_clock import JobClock
from hocket.agent.shim.job_signals import EVERY_STEP, JobSignals, listed
from hocket.agent.shim.launch_table import contact_s
from hocket.agent.shim.orders import Json, Orders, owner_of
from hocket.agent.shim.outcome import SUCCESS, ExitRecord
from hocket.agent.shim.parts_file import PARTS_VARIABLE
from hocket.agent.shim.pauses import PAUSES
from hocket.agent.shim.peers import Peers
from hocket.agent.shim.reach import ClientsServer
from hocket.agent.shim.signals import BEGIN, is_shutting_down, wake_main_thread
from hocket.agent.shim.spawn import fork_step
from hocket.agent.shim.step import MARK_VARIABLE, Step, in_thread
from hocket.agent.shim.step_news import StepNews
from hocket.agent.shim.step_process import Untaken
from hocket.agent.shim.stop_orders import StopOrders
from hocket.agent.shim.time_limit import TimeLimit
from hocket.agent.shim.worlds import Worlds
from hocket.agent.timeouts import (
    ABANDONED_AFTER_S,
    MOST_ABANDONED_AFTER_S,
    SHIM_POLL_S,
    STEP_FLUSH_S,
    STEP_HANG_UP_S,
)

SHELL = "shell"
ENDING, SHUT_DOWN = "the job is ending", "its server is being shut down"
NO_ROOM = "on one server a job can have at most"
MOST_STEPS = 64  # at once
MOST_PROCESSES = 256  # of those
MOST_STEPS_EVER = 40_000  # since each name is remembered
MOST_NAME_LETTERS = 32
ROOM_AT_END_BYTES = 64 << 20  # for the output of all the steps of a job that is ending
VISITOR_VARIABLE = "HOCKET_VISITOR"  # of a process whose own steps are no part of the job's work
_AWAY_AT_END_S = 30 * STEP_FLUSH_S  # for an srun to come back for its output
SIGNAL_NAMES = "SIGHUP", "SIGINT", "SIGQUIT", "SIGKILL", "SIGUSR1", "SIGUSR2", "SIGTERM", "SIGCONT"


class Refusal(Exception):
    """Its arguments are the code and the message of a `model.api.Problem`."""


class _Waiting(NamedTuple):
    name: str
    body: Json
    is_own: bool
    outcome: SimpleQueue[Exception | None]


class Steps:
    def __init__(self, orders: Orders) -> None:
        self.lock = threading.RLock()
        is_attended = (orders.get("interactive") or {}).get("terminal") is not None
        self.news = StepNews(
            is_attended or bool((batch := orders.get("batch")) and batch.get("no_kill"))
        )
        self.peers, self.clock = Peers(orders), JobClock(orders)
        self.worlds = Worlds(orders, self.peers.is_gone)
        self.of_shims: dict[str, Callable[[Json], Json]] = {  # who hears each of their requests
            "peer": self.peers.hear,
            "worlds": self.worlds.hear,
            "clock": self.clock.hear,
        }
        self.stop_orders = StopOrders(
            orders["trainer"], TimeLimit(orders), orders["environment"].get(PARTS_VARIABLE)
        )
        self.signals = JobSignals(bool(orders["batch"]))
        self.containers = StepContainers(orders)
        self.have_saved = False  # then the codes of the wrappers that the shim kills are hidden
        self.trainers_step: Step | None = None  # for `--after-save`, so its container stays
        self.exports, self.has_run_a_step = Exports(orders), False
        self._has_seen_a_trainer = False  # until then, that is the latest with a container
        self._orders, self._server = orders, cache(partial(ClientsServer, orders))
        self._steps: dict[str, Step] = {}
        self._over: dict[str, str] = {}  # by name, why the step is no more
        self._to_start: list[_Waiting] = []
        self._disavowed: set[Step] = set()
        self._is_closed = False
        part = orders["environment"].get("HOCKET_PART", "0")
        self._is_a_later_component = bool(orders["batch"]) and part != "0"

    def __len__(self) -> int:
        return len(self._steps)

    def pids(self, own: bool) -> set[int]:
        """The running processes of the job's own steps, or else of those from outside."""
        steps = (step for step in self._steps.values() if step.is_own == own)
        return {process.pid for step in steps for process in step.running}

    def at_work(self) -> list[Step]:
        """The job's own running steps, without those at a person's terminal."""
        return [it for it in self._steps.values() if it.running and not _is_a_visitor(it)]

    def visitors(self) -> set[int]:
        """The running processes of all other steps."""
        return {
            it.pid for step in filter(_is_a_visitor, self._steps.values()) for it in step.running
        }

    def has_own_work(self) -> bool:
        """Whether any of the job's own steps still runs, or was cut short by a shutdown."""
        with self.lock:
            return any(
                step.is_own and (step.running or step.is_lost) for step in self._steps.values()
            )

    def answer(self, request: Json, is_own: bool) -> Json:
        """Carries out a `model.steps.ShimRequest` on its own thread, for the job or the agent."""
        verb, name, body, orders = request["verb"], request["step"], request["body"], self._orders
        is_for_this_job = (request["job"], request["key"]) == (orders["job"], orders["key"])
        if not (is_for_this_job and (is_own or request["user"] == orders["user"])):
            raise Refusal("not_found", "the job is not running on that server")
        of_agents = {"lost": self.peers.pass_over, "stop": self.stop_orders.exchange}
        if hear := (self.of_shims if is_own else of_agents).get(verb):
            return hear(body)
        if verb == "tell" and is_own:
            return self._hear(name, body)
        if name == EVERY_STEP:
            return self._answer_for_all(verb, body)
        if verb == "start" and name == SHELL:
            raise Refusal("conflict", "that name is kept for an interactive job's command")
        if verb == "start":
            if (asker := request.get("from_node_rank", 0)) not in range(len(orders["peers"]) or 1):
                raise ValueError("the node rank is out of bounds")
            self._ask_to_start(name, body, is_own and not request.get("for_visitor"))
            with suppress(KeyError):
                self._steps[name].clients_node_rank = int(asker)
            return {}
        with self.lock:
            self._refuse_if_over(name)
            if (step := self._steps.get(name)) is None:
                raise Refusal("not_found", "there is no such step")
            step.heard_s = time.monotonic()
            if verb == "end":
                self._end(name, "its client ended it")
        answer = {} if verb == "end" else self._pass_to(step, verb, body)
        # The script's own shim sees a request to requeue before the script sees its srun end.
        has_the_script = orders["processes"] and not self._is_a_later_component
        is_requeued = not has_the_script and asks_for_requeue(orders["batch"])
        is_void = step.is_lost or step in self._disavowed or is_requeued
        if is_own and step.is_own and is_void and (verb == "end" or answer.get("complete")):
            if not answer.get("events"):  # its output is given first
                raise Refusal("conflict", SHUT_DOWN if step.is_lost else ENDING)
            answer["complete"] = False
        return answer

    def start_shell(self) -> None:
        """Starts an interactive job's command. This and all that follows is for the main thread."""
        orders = self._orders
        if orders["interactive"] is not None and orders["processes"]:
            command = orders["command"][len(orders["wrapper"]) :]
            spec = {"command": command, "processes": orders["processes"], "input": True}
            with suppress(Refusal):  # its end says so
                self._start(SHELL, spec | orders["interactive"], True, lambda: False)

    def end_of_shell(self) -> ExitRecord | None:
        """How an interactive job's command has ended, once its client is done with it."""
        with self.lock:
            if (why := self._over.get(SHELL)) is None:
                return None
            if not (step := self._steps[SHELL]).processes:
                return ExitRecord(cause="spawn_failed", code=None, detail=why)
            if step.was_cut_short:
                detail = f"it was hung up, since {why}"
                return ExitRecord(cause="exited", code=128 + signal.SIGHUP, detail=detail)
            if code := step.processes[0].code:
                detail = f"its command exited with {code}"
                return ExitRecord(cause="exited", code=code, detail=detail)
            return SUCCESS

    def tend(self, must_end: Callable[[], bool]) -> None:
        """Starts one step that waits, and ends those whose clients have gone.

        `must_end` is asked before each fork.
        """
        with self.lock:
            waiting = self._to_start.pop(0) if self._to_start else None
            if self._to_start:
                wake_main_thread()
        if waiting:
            name, body, is_own, outcome = waiting
            try:
                self._start(name, body["spec"], is_own, must_end)
                outcome.put(None)
            except Exception as error:  # for the thread that asked
                outcome.put(error)
        with self.lock:
            for name, step in list(self._steps.items()):
                self._tend(name, step, time.monotonic())
            users = filter(None, [*self._steps.values(), self.trainers_step])
            self.containers.release_all_but({it.keeper for it in users})

    def note_trainer(self, root: int) -> None:
        """`root` is the child of the shim that it is, or is below."""
        steps = (it for it in self.at_work() if any(each.pid == root for each in it.running))
        self.trainers_step, self._has_seen_a_trainer = next(steps, None), True

    def collected(self, pid: int, code: int) -> None:
        for step in self._steps.values():
            step.collected(pid, 0 if self.have_saved and step.is_own else code, self.clock.now_s)

    def close(self) -> None:
        """Refuses any further start."""
        with self.lock:
            self._is_closed = True
            if self._is_a_later_component:  # no shim of its own holds the script back
                self.disavow()
            for step in (at_work := self.at_work()):
                step.room_at_end_bytes = step.room_at_end_bytes or ROOM_AT_END_BYTES // len(at_work)
            while self._to_start:
                self._to_start.pop().outcome.put(_too_late())

    def disavow(self) -> None:
        """The steps that still run will be lost to their clients, however well they exit."""
        self._disavowed |= {step for step in self._steps.values() if step.running}

    def warn_visitors(self, number: int) -> None:
        for step in filter(_is_a_visitor, self._steps.values()):
            if step.has_terminal:
                step.signal(number)
            in_thread(step.warn_terminal if step.has_terminal else step.signal_tree, number)

    def flush(self, deadline_s: float) -> None:
        """Lets clients take their steps' last output and exit codes, for as long as they ask."""
        deadline_s = max(deadline_s, time.monotonic() + STEP_FLUSH_S)
        while time.monotonic() < deadline_s and any(map(self._is_awaited, self._steps.values())):
            signal.sigtimedwait([signal.SIGCHLD], SHIM_POLL_S)

    def unsent_output(self) -> tuple[list[Untaken], str]:
        """What the job's steps still hold at the task's end, and why any output did not arrive."""
        steps = [it for name, it in self._steps.items() if name != SHELL and not _is_a_visitor(it)]
        kept = [piece for step in steps for piece in step.untaken()]
        if dropped_bytes := sum(step.dropped_bytes for step in self._steps.values()):
            return kept, f"{dropped_bytes} bytes of a step's were dropped while its srun was away"
        if self.news.has_lost_output and not kept:
            return kept, "a file of srun's could not be written in full"
        return kept, "srun did not take a step's last output; this server's log has it" * bool(kept)

    def _is_awaited(self, step: Step) -> bool:
        may_return = self._orders["node_rank"] and not self.peers.is_gone(0)
        is_owed = may_return and step.is_own and any(step.untaken())
        away_s = time.monotonic() - max(step.heard_s, PAUSES.woke_s())
        return step.hung_up_s is None and away_s < (_AWAY_AT_END_S if is_owed else STEP_FLUSH_S)

    def _answer_for_all(self, verb: str, body: Json) -> Json:
        with self.lock:
            steps = [step for step in self._steps.values() if step.servers and step.running]
        if verb != "signal":
            return listed(steps)
        if earlier := self.signals.earlier_answer(body):  # which may be why the job is ending
            return earlier
        if self._is_closed:  # and a signal could spoil its save
            raise _too_late()
        if self.signals.command is None:
            raise Refusal("retry_later", "the job has yet to begin")
        return self.signals.send(body, steps)

    def _pass_to(self, step: Step, verb: str, body: Json) -> Json:
        if verb == "read":
            return step.read(body.get("first", 0))
        if verb == "write":
            data = binascii.a2b_base64(body.get("data", ""))
            return step.write(body.get("offset", 0), data, body.get("close", False))
        if window := body.get("window"):
            step.resize(window)
        if (wanted := body.get("signal")) is not None:
            if wanted not in SIGNAL_NAMES:
                raise ValueError(f"the signal must be one of {', '.join(SIGNAL_NAMES)}")
            if (
                wanted == "SIGHUP"
                and step.is_own
                and self.news.is_held
                and not self.news.has_finished
            ):
                return {}  # the job's end has hung up its srun's terminal
            key, only = str(body.get("key") or "")[:MOST_NAME_LETTERS], body.get("process")
            if not ((step.is_own or step.servers) and wanted == "SIGKILL" and only is None):
                step.signal(signal.Signals[wanted], only, key)
            elif not self.news.is_held:  # or `srun -K` would kill those that still save
                step.signal_tree(signal.SIGKILL)  # which a launcher cannot pass on to its workers
        return {}

    def _hear(self, teller: str, body: Json) -> Json:
        if body["what"] == "asking" and body.get("counts_a_step"):
            return {"step_number": count_a_step(self._orders["batch"])}
        if body["what"] == "asking":
            lost = () if self.news.is_held else self.news.seen_gone.union(self.peers.lost)
            self.news.has_lost_output |= bool(body.get("has_lost_output"))
            return {
                "lost": sorted(lost),
                "is_signalled": not self.news.holds_back,
                "is_ending": self._is_closed or self.news.is_held or is_shutting_down(),
            }
        if body["what"] in ("warned", "finished"):
            self.news.has_finished |= body["what"] == "finished" and not self._orders["processes"]
            return {"has_finished": self.news.has_finished}
        is_bad = self.news.hear(str(teller)[:MOST_NAME_LETTERS], body, self._is_closed)
        if is_bad and self.news.holds_back:
            raise Refusal("retry_later", "the job has yet to be signalled")
        if is_bad and body["what"] == "open":
            raise _too_late()
        return {"parts": self.news.parts_at_work} if body["what"] == "over" else {}

    def _ask_to_start(self, name: str, body: Json, is_own: bool) -> None:
        self._clear_the_way(body["spec"])
        outcome: SimpleQueue[Exception | None] = SimpleQueue()
        with self.lock:
            if self._is_closed:
                raise _too_late()
            self._to_start.append(_Waiting(name, body, is_own, outcome))
        if is_own:
            os.kill(os.getpid(), BEGIN)  # since the job's command has
        wake_main_thread()
        if error := outcome.get():
            raise error

    def _clear_the_way(self, spec: Json) -> None:
        """An srun has got the locks of these steps' GPUs, so their own srun is gone."""
        earlier = self._on_its_gpus(spec)
        for step in earlier:
            step.signal_tree(signal.SIGKILL)
            step.kill_strays()
        if earlier:
            raise _gpus_are_taken()

    def _on_its_gpus(self, spec: Json) -> list[Step]:
        """Of earlier sruns. One that has been overtaken is gone itself, and its request is old."""
        holder, claims = _claims(spec)
        with self.lock:
            alive = (step for step in self._steps.values() if step.running or step.may_have_strays)
            others = [step for step in alive if step.claims & claims and step.holder != holder]
        if any(step.holder > holder for step in others):
            raise Refusal("conflict", "a later step has its GPUs")
        return others

    def _refuse_if_over(self, name: str) -> None:
        if name in self._over:
            raise Refusal("conflict", f"the step is over, since {self._over[name]}")

    def _start(self, name: str, spec: Json, is_own: bool, must_end: Callable[[], bool]) -> None:
        self._refuse_if_over(name)
        if name in self._steps:
            return
        processes = list(spec.get("processes", [{}]))
        patience_s = float(spec.get("abandoned_after_s", ABANDONED_AFTER_S))
        if not (0 < len(name) <= MOST_NAME_LETTERS and 0 < patience_s <= MOST_ABANDONED_AFTER_S):
            raise ValueError("its name or its `abandoned_after_s` is out of bounds")
        if spec.get("terminal") and len(processes) > 1:
            raise ValueError("a step with a terminal has one process")
        servers = _servers_of(spec)
        command = list(map(str, spec.get("command", ())))
        leads = bool(name == SHELL or spec.get("terminal") or DEPUTY_OPTION in command)
        self._check_room(len(processes), leads, may_wait=is_own or bool(servers))
        if self._on_its_gpus(spec):  # that has started while this request waited
            raise _gpus_are_taken()
        step = Step(self.lock, is_own, patience_s)
        step.holder, step.claims = _claims(spec)
        step.command, step.leads = command, leads
        step.servers = servers
        if not is_own and self._orders.get("interactive") is None:  # whose work comes from outside
            processes = [variables | {VISITOR_VARIABLE: "1"} for variables in processes]
        why, enter = ENDING, list[str]()
        try:
            if asked := spec.get("container"):  # one srun's steps share it
                step.container = asked, processes[0].get("SLURM_STEP_ID", name)
                step.keeper, enter = self.containers.provide(*step.container)
            for variables in takewhile(lambda _: not must_end(), processes):
                mark = f"{name}.{len(step.processes)}"
                marked = variables | {MARK_VARIABLE: mark} if step.claims else variables
                fork = partial(fork_step, self._orders, spec, enter, marked)
                step.add_process(fork, spec, owner_of(self._orders), mark)
        except Exception as error:  # such as no room for a process, a pipe or a thread
            why = f"its processes could not be started ({str(error)[:200]})"
        with self.lock:
            self._steps[name] = step
            if len(step.processes) < len(processes):
                self._end(name, why)
                raise Refusal("unknown" if step.processes else "conflict", why)
            if step.processes and not _is_a_visitor(step):
                self.exports.note_step(spec.get("env", {}) | processes[0])
                self.has_run_a_step = True
            may_train = step.container and not (_is_a_visitor(step) or self._has_seen_a_trainer)
            if may_train and self._orders["after_save"]:
                self.trainers_step = step

    def _check_room(self, processes: int, leads: bool, may_wait: bool) -> None:
        """Steps that start others are counted apart, or they would take those others' room."""
        if len(self._over) >= MOST_STEPS_EVER:
            raise Refusal("conflict", f"it has already run {MOST_STEPS_EVER} steps on that server")
        alike = [step for step in self._steps.values() if step.leads == leads]
        processes += sum(len(step.processes) for step in alike)
        if len(alike) >= MOST_STEPS or processes > MOST_PROCESSES:
            most = f"{MOST_STEPS} steps, with {MOST_PROCESSES} processes in all"
            code = "retry_later" if may_wait else "conflict"  # on which srun waits
            raise Refusal(code, f"{NO_ROOM} {most}")

    def _tend(self, name: str, step: Step, now_s: float) -> None:
        if step.hung_up_s is None:
            if self._is_abandoned(name, step, now_s):
                why = f"nothing was heard from its client for {step.abandoned_after_s:g} s"
                self._end(name, why)
        elif step.is_complete and not step.may_have_strays and name != SHELL:
            del self._steps[name]
        elif now_s > step.hung_up_s + STEP_HANG_UP_S:
            step.signal(signal.SIGKILL)
            step.kill_strays()

    def _is_abandoned(self, name: str, step: Step, now_s: float) -> bool:
        """A client outside the job needs a replica and the agent, and is not blamed for either.

        Nor is one inside it for its server, or for the network.
        """
        patience_s, away_s = step.abandoned_after_s, now_s - max(step.heard_s, PAUSES.woke_s())
        if step.is_own and name != SHELL:
            server = self._server(step.clients_node_rank)
            is_to_blame = away_s > patience_s / 2 and server.answered_for_s() > patience_s / 4
            return is_to_blame and away_s > patience_s
        if away_s <= patience_s:
            return False
        return contact_s(self._orders["table_file"], step.heard_s) > patience_s

    def _end(self, name: str, why: str) -> None:
        self._over[name] = why
        self._steps[name].hang_up()
        wake_main_thread()


def _is_a_visitor(step: Step) -> bool:
    return step.has_terminal or not step.is_own


def _claims(spec: Json) -> tuple[int, frozenset[str]]:
    """One srun may start several steps on a server. They share its number, and those rise."""
    holder = str(spec.get("processes", [{}])[0].get("SLURM_STEP_ID", ""))[:MOST_NAME_LETTERS]
    claims = spec.get("claims", [])[:MOST_PROCESSES]
    number = int(holder) if holder.isdecimal() else 0
    return number, frozenset(str(each)[:MOST_NAME_LETTERS] for each in claims)


def _servers_of(spec: Json) -> int:
    """0 unless an srun has started it."""
    first = spec.get("processes", [{}])[0]
    count = str((spec.get("env", {}) | first).get("SLURM_STEP_NUM_NODES"))[:MOST_NAME_LETTERS]
    return int(count) if count.isdecimal() and "SLURM_STEP_ID" in first else 0


def _gpus_are_taken() -> Refusal:
    return Refusal("retry_later", "a step whose srun is gone still has its GPUs")


def _too_late() -> Refusal:
    return Refusal("conflict", SHUT_DOWN if is_shutting_down() else ENDING)
