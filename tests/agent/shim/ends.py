"""Runs a script under a real agent, and stops or cancels it as a scheduler would."""

import itertools
import re
import shlex
import shutil
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.agent.launches import launch
from tests.waiting import eventually

TRAIN = f"{sys.executable} train.py"
LOUD = f"{TRAIN} 'print(\"x\" * 300_000)'"
COPY = "cp -r saves kept"
FULL_DISK = "Path('/dev/full').write_text('weights')"

ALONE = {"peers": [], "node_rank": 0, "awaits_peers": False, "trainer": ""}  # of a shim's orders
ALONE |= {"limit_version": 0, "time_limit_s": None, "batch": None, "environment": {}}

_NUMBERS = itertools.count(1)


def python(program):
    return shlex.join([sys.executable, "-c", program])


def train(before_saving):
    return f"{TRAIN} {shlex.quote(before_saving)}"


def driver(trainer, options=""):
    run = f"subprocess.run({shlex.split(trainer)}, {options})"
    return python(f"import subprocess; {run}; open('published', 'w')")


def relay(then):
    """It passes the signal on, and goes on once its child has left."""
    return python(f"""import signal, subprocess
signal.signal(signal.SIGTERM, lambda *_: trainer.terminate())
trainer = subprocess.Popen({shlex.split(TRAIN)})
trainer.wait(); {then}""")


def with_program(program, *values):
    return pytest.param(
        *values, marks=pytest.mark.skipif(not shutil.which(program), reason=program)
    )


def short(value):
    """For a test's name."""
    return str(value).replace(TRAIN, "train").replace(sys.executable, "python")[:50]


class Script:
    """`publish` in its text stands for what must not run after a stop."""

    def __init__(self, scheduler, folder, text, trainers=1, **options):
        self.scheduler, self.folder, self.id = scheduler, folder, str(next(_NUMBERS))
        shutil.copy(Path(__file__).with_name("trainer.py"), folder / "train.py")
        command = "bash", "-c", re.sub(r"\bpublish\b", "touch published", text)
        usual = {"stoppable": True, "checkpoint": "saves", "save_limit_s": 3600, "grace_s": 3600}
        if options.get("stoppable") is False:
            del usual["checkpoint"]
        self.launch = launch(self.id, command=command, workdir=str(folder), **usual | options)
        scheduler.desire(self.launch)
        self.await_trainers(trainers)

    @property
    def status(self):
        return eventually(lambda: self.scheduler.task(self.id))

    @property
    def log(self):
        return self.scheduler.log(self.id)

    def has(self, name):
        return (self.folder / name).exists()

    def await_trainers(self, count=1):
        eventually(lambda: len(list(self.folder.glob("ready*"))) >= count or self.status.exit)

    def order(self, **changes):
        self.scheduler.desire(replace(self.launch, **changes))

    def name_trainer(self, name):
        self.launch = replace(self.launch, spec=replace(self.launch.spec, trainer=name))
        self.order()

    def propose(self):
        """Returns why it is declined. Empty if the task has prepared."""
        self.order(proposed_stop=(number := next(_NUMBERS)))
        eventually(lambda: self.status.answered_stop == number or self.status.exit)
        return self.status.declined

    def stop(self):
        """One that Hocket chooses. If it asks for the trainer's name, that is given."""
        if guess := re.search(r"if so, give --trainer (.*)", why := self.propose()):
            self.name_trainer(guess[1])
            why = self.propose()
        assert why == ""
        return self.force()

    def force(self):
        """It is to save and cannot decline, as at its time limit."""
        self.order(stop=True, save=True)
        return self.end()

    def cancel(self):
        self.order(stop=True)
        return self.end()

    def end(self):
        end = self.scheduler.exit_of(self.id)
        assert not self.has("published"), self.log
        return end

    def saves(self, how="stop"):
        end = getattr(self, how)()
        assert how == "cancel" or (end.save, end.checkpoint_changed) == ("in_time", True), end
        return self.has("saves")

    def finish(self):
        """It must be none the worse for any stop that was called off."""
        self.order()
        (self.folder / "finish").touch()
        assert self.scheduler.exit_of(self.id).is_success and self.has("published"), self.log
