"""A job's `--after-save` command, which keeps a save, as by copying it off the server's own disk.

`AfterSave.run` alone decides whether it runs, and by when it must end:

    end        runs if the record of `saves` says             and has
    proposed   whole                                          the rest of the stop's save limit
    forced     whole, and no other server's says otherwise    the rest of the end's time
    finished   anything but that a save is under way          a whole save limit

A forced end also copies nothing that may be half of a fetch, nor its shards beside a silent server.

It runs where the trainer did: in the job's folder and container, or in its step's container, with
the variables of `exports`. An error or an unset variable ends it, and what it starts with `&` is
awaited and judged too.
"""

import math
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

from hocket.agent.shim.checkpoint_path import (
    list_named_paths,
    no_logs,
    search_named_paths,
)
from hocket.agent.shim.children import Children
from hocket.agent.shim.orders import Json, Orders
from hocket.agent.shim.outcome import describe_exit
from hocket.agent.shim.process_tree import send
from hocket.agent.shim.rehearsal import rehearsal
from hocket.agent.shim.roll import Roll, everyone
from hocket.agent.shim.saves import Saves
from hocket.agent.shim.shards import LISTING, would_mix_shards
from hocket.agent.shim.signals import SAVE, orders_so_far
from hocket.agent.shim.spawn import Stdio, fork_step
from hocket.agent.shim.steps import Steps
from hocket.agent.shim.stop_orders import readable
from hocket.agent.shim.strict_shell import jobs_in, strictly
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.waiting import Waiting
from hocket.agent.timeouts import (
    CHECKPOINT_SCAN_S,
    PEER_AGREES_S,
    PEERS_WAIT_S,
    TRAPS_AT_LEAST_S,
    WATCHDOG_S,
)
from hocket.site import linux

End = Literal["proposed", "forced", "finished"]

_NAME = "--after-save"
_KEPT_BYTES = 1 << 15  # of its output, which must fit in a pipe
_TOLD_LETTERS = 150
_MOST_REPORTED_BYTES = 1 << 22  # which is some 100,000 jobs
_WHY_NOT = {
    "none began": "no trainer had begun; if one had, name it with --trainer",
    "under way": "a save was cut short",
    "failed": "a save had failed",
}
_NOT_WHOLE_ELSEWHERE = "a save on another server had failed, or had not ended"
_MAYBE_A_FETCH = "what ran before may have been no trainer; if it was, name it with --trainer"
_ONLY_SOME_SHARDS = "a server was silent, and only some shards would have been replaced"


class Kept(NamedTuple):
    fault: str = ""  # why it failed
    left_out: str = ""  # why it was not run


class AfterSave:
    def __init__(
        self, orders: Orders, children: Children, steps: Steps, waiting: Waiting, saves: Saves
    ) -> None:
        self._orders, self._children, self._steps, self._waiting = orders, children, steps, waiting
        self._saves, self._peers, self._own = saves, steps.peers, 1 << orders["node_rank"]
        self.is_given = self.is_due = bool(orders["after_save"])
        self.copies = orders["after_save"].strip() not in ("", ":")  # or it only replaces traps
        self._began_s = time.monotonic()

    def note(self, survey: Survey) -> None:
        """For an end at which no trainer is left."""
        if self.is_given:
            trainers = self._saves.find_trainers(survey, self._steps.stop_orders.wanted.trainer)
            self._steps.exports.note_processes(survey.members, trainers)
            for member in (trainers or survey.trainers)[:1]:
                self._steps.note_trainer(member.root.pid)

    @property
    def would_copy(self) -> bool:
        """At a forced end, unless another server's record forbids it."""
        return self.is_due and self._saves.state == "whole"

    def announce(self) -> None:
        """Other servers then copy nothing until they have this one's record."""
        if self.is_given:
            self._peers.learn(Roll(copiers=self._own))

    def keep_last(self) -> str:
        """For a task whose own work has ended well. Returns why the job has failed, or nothing.

        A server that only runs a script's steps cannot tell by itself that the job has finished.
        """
        if not self.is_due:
            return ""
        orders, peers, waiting = self._orders, self._peers, self._waiting
        runs_once = orders["runs_once"]
        if not orders["processes"]:
            peers.note_held()
        peers.learn(Roll(copiers=self._own * runs_once, has_finished=runs_once and self._own == 1))
        past_limit_s = max(0.0, -self._steps.stop_orders.limit.left_s)  # as it awaited a trainer
        with waiting.aside(orders["silent_peer_s"] - past_limit_s, peers.spread):
            if orders["processes"] or self._await_script():
                kept = self.run("finished")
                if runs_once:
                    self._await_other_copies()
                return kept.fault or kept.left_out
            may_save = orders["save_limit_s"] and not orders_so_far() - {SAVE}
            waiting.end_within(math.inf if may_save else orders["grace_s"])
            kept = self.run("forced")
        may_have_finished = not peers.roll.copiers & 1 and self._steps.has_run_a_step
        return kept.fault or kept.left_out * may_have_finished

    def run(self, end: End, limit_s: float = math.inf) -> Kept:
        """If it is due. It is not again, unless `is_due` is set."""
        is_due, self.is_due = self.is_due, False
        if not self.is_given:
            return Kept()
        state, peers = self._saves.state, self._peers
        is_sound = state != "under way" if end == "finished" else state == "whole"
        why = "" if is_sound else _WHY_NOT[state]
        if end == "forced" and is_due and is_sound and self.copies:
            why = self._doubt()
        if end != "proposed" and not peers.roll.judged & self._own:
            peers.learn(Roll(judged=self._own, is_torn=bool(why) and state != "none began"))
        if not is_due:
            return Kept()
        if end == "forced" and not (why or self._are_others_whole()):
            why = _NOT_WHOLE_ELSEWHERE
        if why:
            return Kept(left_out=f"{_NAME} was not run, since {why}")
        if end != "proposed" and self._orders["grace_s"]:
            self._waiting.leave_at_least(TRAPS_AT_LEAST_S)
        self._steps.stop_orders.tell(is_saving=True)  # which is no hang
        return Kept(fault=self._run_command(limit_s))

    def has_a_new_source(self, since_s: float) -> bool:
        """Whether a file has been written since that time, under any path that it names."""
        return self._look(search_named_paths(self._orders, _date_of(since_s)))[0] == 0

    def has_an_untouched_source(self, since_s: float) -> bool:
        """Whether all that it reads is known, and has not changed since that time."""
        dates = _date_of(since_s), _date_of(self._began_s)
        command = rehearsal(self._orders["after_save"], *dates, no_logs(self._orders))
        return self._look(command)[0] == 0

    def _doubt(self) -> str:
        """Why saves that are whole must still not be copied, or nothing."""
        if (since_s := self._saves.in_doubt_since_s) and not self.has_an_untouched_source(since_s):
            return _MAYBE_A_FETCH
        if not self._have_all_spoken():
            code, listing = self._look(list_named_paths(self._orders, LISTING))
            since_s = _date_of(self._saves.began_s or self._began_s)
            if (
                code != 1
                or len(listing) >= _MOST_REPORTED_BYTES
                or would_mix_shards(os.fsdecode(listing), since_s)
            ):
                wait_s = min(PEERS_WAIT_S, self._waiting.left_s / 2)
                return _ONLY_SOME_SHARDS * (not self._waiting.until(self._have_all_spoken, wait_s))
        return ""

    def _have_all_spoken(self) -> bool:
        roll = self._peers.roll
        heard = roll.copiers | roll.held | roll.gone | self._own
        return not everyone(len(self._orders["peers"])) & ~heard

    def _look(self, command: list[str]) -> tuple[int | None, bytes]:
        """Its code, if it has ended in time, and what it has printed."""
        limit_s = min(max(self._waiting.left_s / 4, WATCHDOG_S), CHECKPOINT_SCAN_S)
        self._waiting.leave_at_least(limit_s)
        with suppress(OSError, ValueError), os.fdopen(linux.memfd_create("hocket"), "rb") as output:
            code = self._execute(command, output.fileno(), limit_s)
            return code, os.pread(output.fileno(), _MOST_REPORTED_BYTES, 0)
        return None, b""

    def _await_script(self) -> bool:
        """Until its server says how it has ended. True if it has finished."""
        peers, began_s = self._peers, time.monotonic()

        def is_over() -> bool:
            is_in_vain = orders_so_far() and time.monotonic() > began_s + PEERS_WAIT_S
            return bool((peers.roll.copiers | peers.roll.gone) & 1 or is_in_vain)

        self._waiting.until(is_over)
        return peers.roll.has_finished or self._steps.news.has_finished

    def _are_others_whole(self) -> bool:
        """Or else this server's new shard would join their old ones.

        Another's time may have begun later, and it judges a trainer that stays only at the end.
        """
        peers, waiting = self._peers, self._waiting

        def have_all_said() -> bool:
            return peers.roll.is_torn or not self._awaited(lambda it: it.judged)

        if not waiting.until(have_all_said):
            more_s = PEER_AGREES_S if self._orders["is_lent"] else PEERS_WAIT_S
            waiting.leave_at_least(more_s * bool(self._orders["grace_s"]))
            if not waiting.until(have_all_said):
                peers.learn(Roll(is_torn=True))  # so one that is late does not copy alone
            waiting.end_within(0.0)  # so none has longer for its copy than the last
        return not peers.roll.is_torn

    def _await_other_copies(self) -> None:
        """Once a task is gone the scheduler may end the rest, and leave them only their grace."""
        peers, servers = self._peers, everyone(len(self._orders["peers"]))
        peers.learn(Roll(copied=self._own))
        self._waiting.until(
            lambda: orders_so_far() or not servers & ~(peers.roll.copiers | peers.roll.gone),
            PEERS_WAIT_S,
        )
        self._waiting.until(lambda: not self._awaited(lambda it: it.copied))

    def _awaited(self, done: Callable[[Roll], int]) -> int:
        roll = self._peers.roll
        return roll.copiers & ~(done(roll) | roll.gone)

    def _run_command(self, limit_s: float) -> str:
        """Returns why it failed, or nothing."""
        with os.fdopen(linux.memfd_create("hocket-after-save"), "rb") as output:
            try:
                code = self._execute(strictly(self._orders["after_save"]), output.fileno(), limit_s)
            except (OSError, ValueError, RecursionError) as error:
                return readable(f"{_NAME} could not be started: {str(error)[:_TOLD_LETTERS]}")
            output.seek(max(0, os.fstat(output.fileno()).st_size - _KEPT_BYTES))
            self._children.add_to_log(said := output.read(_KEPT_BYTES))
        if code is None:
            return f"{_NAME} did not end in time; raise --save-limit, or --grace"
        if not code:
            return ""
        last = said.decode(errors="replace").strip().rpartition("\n")[2][-_TOLD_LETTERS:]
        return readable(describe_exit(_NAME, code)["detail"] + f": {last}" * bool(last))

    def _execute(self, command: list[str], output: int, limit_s: float) -> int | None:
        """Its code, or else that of a job of its own that has failed. None if time runs out."""
        (ours, theirs), codes, reports = os.pipe(), self._children.codes, bytearray()

        def has_ended() -> bool:
            is_closed = False  # so no job is left, though one may have been killed unheard
            with suppress(BlockingIOError):
                reports.extend(news := os.read(ours, _MOST_REPORTED_BYTES - len(reports)))
                is_closed = not news and len(reports) < _MOST_REPORTED_BYTES
            begun, ended = jobs_in(bytes(reports))
            return pid in codes and (is_closed or begun == len(ended))

        with os.fdopen(ours):
            os.set_blocking(ours, False)
            with os.fdopen(theirs, "w"), Path(os.devnull).open() as nothing:
                stdio = nothing.fileno(), theirs, output
                self._children.awaited = pid = self._start(command, stdio)
            codes.pop(pid, None)
            if self._waiting.until(has_ended, limit_s):
                return next(filter(None, [codes[pid], *jobs_in(bytes(reports))[1]]), 0)
        for target in pid, -pid:
            send(target, signal.SIGKILL)
        return None

    def _start(self, command: list[str], stdio: Stdio) -> int:
        variables, enter = self._steps.exports.all(), list[str]()
        spec: Json = {"command": command}
        if (step := self._steps.trainers_step) and step.container:
            spec["container"], own_name = step.container
            step.keeper, enter = self._steps.containers.provide(spec["container"], own_name)
            variables = {**step.processes[0].variables, **variables}
        return fork_step(self._orders, spec, enter, variables, stdio)


def _date_of(monotonic_s: float) -> float:
    return time.time() - (time.monotonic() - monotonic_s)
