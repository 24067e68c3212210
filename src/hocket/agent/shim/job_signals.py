"""Lists the steps of a job's sruns, and signals them or the job. See `model.job_signals`."""

import os
import signal
import threading
from collections import deque
from collections.abc import Collection

from hocket.agent.shim.launcher import past_launcher
from hocket.agent.shim.orders import Json
from hocket.agent.shim.process_tree import Process, read_process
from hocket.agent.shim.step import SIGNAL_KEYS_KEPT, Step, below
from hocket.agent.shim.step_process import StepProcess
from hocket.site.prctl import STEP_CLIENT_TITLE

EVERY_STEP = "*"
NAME_VARIABLE = "HOCKET_STEP_NAME"
_MOST_LETTERS = 128


class JobSignals:
    def __init__(self, has_script: bool) -> None:
        # The ids of the job's own processes, until they are reaped. None before it has begun.
        self.command: Collection[int] | None = None
        self._has_script = has_script
        self._answers = deque[tuple[str, Json]](maxlen=SIGNAL_KEYS_KEPT)
        self._lock = threading.Lock()
        self._told_command = ""  # the signal by which a person asked it to end
        self._told_tasks: dict[int, tuple[StepProcess, str]] = {}  # likewise, by `id`

    @property
    def left_on(self) -> str:
        """A signal to end, if an exit code of 0 may be only the answer to that."""
        with self._lock:
            left_well = (name for task, name in self._told_tasks.values() if task.code == 0)
            return self._told_command or next(left_well, "")

    def earlier_answer(self, body: Json) -> Json | None:
        with self._lock:
            return dict(self._answers).get(str(body["key"]))

    def send(self, body: Json, steps: list[Step]) -> Json:
        number, to, only = signal.Signals[body["signal"]], body.get("to", "tasks"), body.get("step")
        steps = [step for step in steps if to != "script" and only in (None, step.holder)]
        is_for_the_command = only is None and (to != "tasks" or not self._has_script)
        with self._lock:
            if answer := dict(self._answers).get(key := str(body["key"])[:_MOST_LETTERS]):
                return answer
            self._answers.append((key, answer := listed(steps)))
            if body.get("ends"):
                tasks = (task for step in steps if step.is_own for task in step.running)
                self._told_tasks |= {id(task): (task, number.name) for task in tasks}
                if is_for_the_command and self.command:
                    self._told_command = number.name
        for step in steps:
            if number == signal.SIGKILL:
                step.signal_tree(number)
            else:
                (step.signal if to == "all" else step.signal_tasks)(number)
        if is_for_the_command:
            for process in self._of_the_command(with_children=to != "script"):
                process.send(number, is_queued=to == "script")  # which an srun passes on
        return answer

    def _of_the_command(self, with_children: bool) -> list[Process]:
        """An srun is left out, or it would pass the signal on to tasks that have already had it."""
        unreaped = self.command or ()
        leaders = filter(None, map(read_process, list(unreaped)))
        found = [it for each in leaders if each.pid in unreaped for it in past_launcher(each)]
        if not with_children:
            return found
        groups = {each.group for each in found}
        tops = filter(None, [*found, read_process(os.getpid())])  # orphans are the shim's children
        others = (it for top in tops for it in below(top) if it.group in groups)
        found = list({it.pid: it for it in (*found, *others)}.values())
        return [it for it in found if it.title != STEP_CLIENT_TITLE]


def listed(steps: list[Step]) -> Json:
    return {
        "steps": [
            {
                "number": step.holder,
                "name": _name_of(step),
                "started_s": step.started_s,
                "tasks": len(step.processes),
            }
            for step in steps
        ]
    }


def _name_of(step: Step) -> str:
    """A program's name need not be UTF-8."""
    name = str(step.processes[0].variables.get(NAME_VARIABLE, ""))[:_MOST_LETTERS]
    return name.encode(errors="replace").decode()
