"""The last steps of `ending`: tell, traps and kill."""

import signal
import time
from collections.abc import Callable, Collection, Iterable
from functools import partial

from hocket.agent.shim.batch_folder import asks_for_requeue
from hocket.agent.shim.children import Children
from hocket.agent.shim.errands import ask
from hocket.agent.shim.family import Member, family_of, processes
from hocket.agent.shim.freezer import Freezer
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.outcome import LostOutput
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.traps import arm_traps, remind
from hocket.agent.shim.unread_output import drain_into_log, say_in_output
from hocket.agent.shim.waiting import Waiting
from hocket.agent.timeouts import BEGINNING_TRAPS_S, FILTERS_S, OUTPUT_FLUSH_S, TRAPS_AT_LEAST_S

_SUBMITIT_CODE = 255  # once it has saved and asked for a requeue; from others it is an error
_SRUN_KILLED = "srun was killed before its tasks had ended, so their last output may be lost"


class WindingUp:
    """For a task that is held."""

    def __init__(
        self, orders: Orders, survey: Survey, children: Children, freezer: Freezer, waiting: Waiting
    ) -> None:
        self._orders, self._survey, self._children = orders, survey, children
        self._freezer, self._waiting, self._number = freezer, waiting, orders["warning_signal"]
        running = [it for it in survey.members if it in survey.running]
        self._filters = {it for it in running if it.role in ("filter", "terminal")}
        self._kept = self._filters | {it for it in running if it.role == "mount"}
        self.fault = ""  # with its traps
        self.loss = LostOutput()

    def tell_trainers(self, trainers: list[Member]) -> tuple[bool, str]:
        """Signals them, and waits. Returns whether they left in time, and any sign of a failure."""
        self._drain(self._survey.frozen)
        reporters = list(dict.fromkeys(map(self._reporter_of, trainers)))
        below = (each for it in trainers if it.role == "shell" for each in it.below())
        relayed = [it for it in below if it.role == "unknown" and it.process.handles(self._number)]
        untold = list(trainers)

        def is_over() -> bool:
            """One that has just dropped its handler is finishing, and would die of the signal."""
            due = [it for it in untold if (now := it.process.now()) and now.handles(self._number)]
            self._send(due, self._number)
            self._send([it for it in due if it.process.is_paused], signal.SIGCONT)
            untold[:] = [it for it in untold if it not in due]
            return _have_left(reporters + relayed) or self._has_restarted(trainers)

        if not self._waiting.until(is_over):
            return False, ""
        if not _have_left(reporters):
            return True, "its launcher started it again, as after a failure"
        self._children.reap()
        return True, next(filter(None, map(self._fault_of, reporters)), "")

    def tell_services(self, services: list[Member]) -> None:
        self._send(services, self._number)
        share = 0.5 if self._survey.trainers else 1.0
        self._waiting.until(partial(_have_left, services), share * self._waiting.left_s)

    def end_the_rest(self) -> bool:
        """Kills it, and runs its traps once srun has left. False if their time runs out."""
        clients = self._survey.clients
        return self._end(clients, lambda it: it not in clients) or not self._survey.trapped

    def warn_all(self, unwarned: Collection[Member]) -> None:
        """In place of all the above, if the job is not stoppable. It spares only the shells."""
        doomed = self._not_to_be_warned().union(unwarned, *(it.below() for it in unwarned))
        free = [it for it in self._survey.members if it not in doomed and it not in self._kept]
        relays = {it: self._relay_above(it, doomed) for it in free}
        self._drain(doomed)
        self._freezer.freeze(processes(it for it in self._survey.members if it in doomed))

        def warn() -> None:
            due = [it for it, relay in relays.items() if not (relay and relay.is_alive())]
            self._send(due, self._number)
            for member in due:
                del relays[member]

        if self._waiting.left_s:
            warn()
            self._freezer.thaw(processes(free))
            self._send([it for it in free if it.process.is_paused], signal.SIGCONT)
        awaited = [it for it in free if not it.process.ignores(self._number)]
        told = self._survey.told * bool(self._waiting.left_s)
        if not doomed.isdisjoint(self._survey.unsafe_traps):
            self.fault = self._survey.trap_left_out()
        if not self._end(awaited, doomed.__contains__, warn) and self._survey.trapped and told:
            cure = f"give --trainer {self._survey.trapped[0].name} if they tell it to save"
            self.fault = f"its grace ran out, and traps wait for {told[0].name}; {cure}"
        self._waiting.until(partial(self._has_only_kept, warn))

    def await_filters(self) -> None:
        if not _have_left(self._filters):
            self._waiting.leave_at_least(FILTERS_S)
            self._waiting.until(partial(_have_left, self._filters), OUTPUT_FLUSH_S)

    def _not_to_be_warned(self) -> set[Member]:
        """Shells, and what would pass the warning on to one, or would die of it above one.

        Where nothing could save, a shell that has its own way with the signal is left to that.
        """
        survey, found = self._survey, set[Member]()
        could_save = {it.root for it in (*survey.trainers, *survey.services, *survey.clients)}
        for member in reversed(survey.members):
            dies = member.process.dies_of(self._number)
            if member.role == "shell":
                has_own_way = member in survey.unsafe_traps or member.process.ignores(self._number)
                found.update([member] if member.root in could_save or not has_own_way else [])
            elif member.role == "wrapper" or (
                (dies or member.role == "launcher") and not found.isdisjoint(member.children)
            ):
                found.add(member)
        return found - set(survey.told) - self._kept

    def _relay_above(self, member: Member, doomed: set[Member]) -> Member | None:
        """A program with a handler is trusted to warn its workers, and the groups that it made."""
        process = member.process
        is_worker = member.role == "helper" or (process.is_fork and process.dies_of(self._number))
        others = (it for it in member.above() if is_worker or it.process.group != process.group)
        relays = (it for it in others if it not in doomed and it not in self._kept)
        return next((it for it in relays if it.process.handles(self._number)), None)

    def _has_only_kept(self, meanwhile: Callable[[], None]) -> bool:
        """Whatever the warned processes or the traps have started counts too."""
        meanwhile()
        kept = {it.pid for it in self._kept}
        return all(it.pid in kept for it in family_of(self._children.of_the_job()))

    def _end(
        self,
        awaited: list[Member],
        is_doomed: Callable[[Member], bool],
        meanwhile: Callable[[], None] = lambda: None,
    ) -> bool:
        """Ends the doomed from the innermost out, each once the awaited below it have left."""
        left = [it for it in self._survey.members if is_doomed(it) and it not in self._kept]
        self._freezer.freeze(processes(left))
        trapped = [it for it in self._survey.trapped if is_doomed(it)]
        killed: list[Member] = []

        def advance() -> bool:
            meanwhile()
            for shell in trapped:
                remind(shell)
            busy = _above_the_living([*awaited, *trapped])
            due = [it for it in reversed(left) if it not in busy]
            killed.extend(self._kill(it for it in due if it not in trapped))
            dying = _above_the_living(killed)
            for shell in (it for it in due if it in trapped and it not in dying):
                self._run_traps(shell)
            left[:] = [it for it in left if it in busy or (it in trapped and it in dying)]
            return not left and _have_left([*awaited, *trapped])

        was_in_time = self._waiting.until(lambda: advance() or _have_left(awaited))
        if not _have_left(trapped):
            self._kill(reversed(awaited))
            self._leave_time_for_traps(lambda: advance() or not left)
        has_ended = self._waiting.until(advance)
        self._kill(reversed([*left, *awaited]))
        return was_in_time and has_ended

    def _leave_time_for_traps(self, have_begun: Callable[[], bool]) -> None:
        """Their least time counts from when they begin, which on a busy server takes a while."""
        waiting, deadline_s = self._waiting, self._waiting.deadline_s
        if least_s := min(TRAPS_AT_LEAST_S, self._orders["grace_s"]):
            waiting.leave_at_least(BEGINNING_TRAPS_S + least_s)
            waiting.until(have_begun, BEGINNING_TRAPS_S)
            waiting.end_within(max(least_s, deadline_s - time.monotonic()))

    def _run_traps(self, shell: Member) -> None:
        limit_s = max(self._waiting.left_s, BEGINNING_TRAPS_S * bool(self._orders["grace_s"]))
        if arm_traps(shell, lambda it: ask(self._orders, it, limit_s)):
            self._freezer.thaw([shell.process])
            self._send([shell] if shell.process.is_paused else [], signal.SIGCONT)
        elif shell.is_alive():
            self._kill([shell])
            self.fault = f"prlimit failed, so {shell.name} ran no trap" * bool(limit_s)

    def _kill(self, members: Iterable[Member]) -> list[Member]:
        killed = list(members)
        for member in killed:
            if member in self._survey.clients and member.is_alive() and not self.loss:
                self.loss = LostOutput(lost_output=_SRUN_KILLED)
                say_in_output(member.root, _SRUN_KILLED)
            if member.process.dies_of(self._number) and self._orders["grace_s"]:
                self._children.killed_unwarned.add(member.pid)
            member.process.send(signal.SIGKILL)
        return killed

    def _send(self, members: Iterable[Member], number: int) -> None:
        for member in members if self._waiting.left_s else ():
            member.process.send(number)

    def _drain(self, frozen: Collection[Member]) -> None:
        log = next(iter(self._children.log_pipes.values()), None)
        drain_into_log(set(self._survey.members).difference(frozen), frozen, log)

    def _reporter_of(self, trainer: Member) -> Member:
        """Whose exit code stands for it. That one's parent is frozen, so it stays a zombie."""
        while trainer.parent and trainer.parent in self._survey.running:
            trainer = trainer.parent
        return trainer

    def _has_restarted(self, trainers: list[Member]) -> bool:
        """Whether a launcher has new ranks in their place."""
        ranks = {it.parent: it for it in trainers if it.parent and it.parent.role == "launcher"}
        known = {it.pid for it in self._survey.members}
        return _have_left(trainers) and any(
            child.pid not in known and child.arguments() == rank.words
            for launcher, rank in ranks.items()
            for child in launcher.process.children()
        )

    def _fault_of(self, reporter: Member) -> str:
        zombie, number = reporter.process.now(), self._number
        code = zombie.exit_code() if zombie else self._children.codes.get(reporter.pid)
        requeued = _SUBMITIT_CODE * asks_for_requeue(self._orders["batch"])
        good = {0, -number, 128 + number, requeued} if self._orders["checkpoint"] else {0}
        if code is None:
            return "its exit code could not be seen"
        if code < 0 and code not in good:
            return f"it was ended by signal {-code} ({signal.strsignal(-code)})"
        return "" if code in good else f"it exited with code {code}"


def _have_left(members: Iterable[Member]) -> bool:
    return not any(map(Member.is_alive, members))


def _above_the_living(members: Iterable[Member]) -> set[Member]:
    return {each for it in members if it.is_alive() for each in it.above()}
