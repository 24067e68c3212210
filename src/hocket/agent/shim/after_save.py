"""A job's `--after-save` command, which keeps a save, as by copying it off the server's own disk.

It runs in the job's folder and container, with its variables and those that its script has exported
to the trainer. An error or an unset variable ends it, and what it starts with `&` is awaited.
"""

import os
import signal
from pathlib import Path

from hocket.agent.shim.children import Children
from hocket.agent.shim.launcher import is_shell_name
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.outcome import describe_exit
from hocket.agent.shim.process_tree import send
from hocket.agent.shim.spawn import fork_step
from hocket.agent.shim.stop_orders import readable
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.waiting import Waiting
from hocket.site import linux

_NAME = "--after-save"
_KEPT_BYTES = 1 << 15  # of its output, which must fit in a pipe
_TOLD_LETTERS = 150


class AfterSave:
    def __init__(self, orders: Orders, children: Children, waiting: Waiting) -> None:
        self._orders, self._children, self._waiting = orders, children, waiting
        self._variables = dict(next(iter(orders["processes"]), {}))
        self.is_due = bool(orders["after_save"])

    def note_variables(self, survey: Survey) -> None:
        """They are kept for an end at which no trainer is left."""
        for member in [*survey.trainers, *survey.clients][:1] if self.is_due else ():
            pairs = (each.partition("=") for each in member.process.variables())
            self._variables |= {name: value for name, _, value in pairs if is_shell_name(name)}

    def run(self, limit_s: float) -> str:
        """If it is due. Returns why it failed, or nothing."""
        if not self.is_due:
            return ""
        self.is_due, codes = False, self._children.codes
        with os.fdopen(linux.memfd_create("hocket-after-save"), "rb") as output:
            try:
                self._children.awaited = pid = self._start(output.fileno())
            except OSError as error:
                return f"{_NAME} could not be started: {error.strerror}"
            codes.pop(pid, None)
            if not (has_ended := self._waiting.until(lambda: pid in codes, limit_s)):
                for target in pid, -pid:
                    send(target, signal.SIGKILL)
            output.seek(max(0, os.fstat(output.fileno()).st_size - _KEPT_BYTES))
            self._children.add_to_log(said := output.read(_KEPT_BYTES))
        if not has_ended:
            return f"{_NAME} did not end in time; raise --save-limit, or --grace"
        if not codes[pid]:
            return ""
        last = said.decode(errors="replace").strip().rpartition("\n")[2][-_TOLD_LETTERS:]
        return readable(describe_exit(_NAME, codes[pid])["detail"] + f": {last}" * bool(last))

    def _start(self, output: int) -> int:
        line = f"trap wait EXIT; {self._orders['after_save']}"
        spec = {"command": ["/bin/sh", "-euc", line, "after-save"], "env": self._variables}
        with Path(os.devnull).open() as nothing:
            return fork_step(self._orders, spec, [], {}, (nothing.fileno(), output, output))
