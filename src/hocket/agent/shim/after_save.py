"""A job's `--after-save` command, which keeps a save, as by copying it off the server's own disk.

It runs where the trainer did: in the job's folder and container, or in its step's container. It has
the job's variables and those that its script has exported to the trainer. An error or an unset
variable ends it, and what it starts with `&` is awaited and judged too.
"""

import os
import signal
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.children import Children
from hocket.agent.shim.launcher import is_shell_name
from hocket.agent.shim.orders import Json, Orders
from hocket.agent.shim.outcome import describe_exit
from hocket.agent.shim.process_tree import send
from hocket.agent.shim.spawn import Stdio, fork_step
from hocket.agent.shim.steps import Steps
from hocket.agent.shim.stop_orders import readable
from hocket.agent.shim.strict_shell import jobs_in, strictly
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.waiting import Waiting
from hocket.site import linux

_NAME = "--after-save"
_KEPT_BYTES = 1 << 15  # of its output, which must fit in a pipe
_TOLD_LETTERS = 150
_MOST_REPORTED_BYTES = 1 << 22  # which is some 100,000 jobs


class AfterSave:
    def __init__(self, orders: Orders, children: Children, steps: Steps, waiting: Waiting) -> None:
        self._orders, self._children, self._steps, self._waiting = orders, children, steps, waiting
        self._exported: dict[str, str] = {}
        self.is_due = bool(orders["after_save"])

    def note_variables(self, survey: Survey) -> None:
        """They are kept for an end at which no trainer is left."""
        for member in [*survey.trainers, *survey.clients][:1] if self.is_due else ():
            pairs = (each.partition("=") for each in member.process.variables())
            self._exported = {
                it: value for it, _, value in pairs if is_shell_name(it)
            } or self._exported
            if survey.trainers:
                self._steps.note_trainer(member.root.pid)

    def run(self, limit_s: float) -> str:
        """If it is due. Returns why it failed, or nothing."""
        if not self.is_due:
            return ""
        self.is_due = False
        with os.fdopen(linux.memfd_create("hocket-after-save"), "rb") as output:
            try:
                code = self._execute(output.fileno(), limit_s)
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

    def _execute(self, output: int, limit_s: float) -> int | None:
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
                self._children.awaited = pid = self._start((nothing.fileno(), theirs, output))
            codes.pop(pid, None)
            if self._waiting.until(has_ended, limit_s):
                return next(filter(None, [codes[pid], *jobs_in(bytes(reports))[1]]), 0)
        for target in pid, -pid:
            send(target, signal.SIGKILL)
        return None

    def _start(self, stdio: Stdio) -> int:
        variables, enter = dict(next(iter(self._orders["processes"]), {})), list[str]()
        spec: Json = {"command": strictly(self._orders["after_save"])}
        if (step := self._steps.trainers_step) and step.container:
            spec["container"], own_name = step.container
            step.keeper, enter = self._steps.containers.provide(spec["container"], own_name)
            variables |= step.processes[0].variables
        return fork_step(self._orders, spec, enter, variables | self._exported, stdio)
