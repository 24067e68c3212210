"""Steps on a real agent and its shims, with requests that come late, twice or for another job."""

import signal
from pathlib import Path
from typing import Any, get_args

import psutil
import pytest
from msgspec import json
from msgspec.structs import replace

from hocket.agent import timeouts
from hocket.agent.shim import step as shim_step
from hocket.agent.shim import step_server
from hocket.agent.shim import steps as shim_steps
from hocket.agent.shim.signals import STOP
from hocket.model import steps
from hocket.model.api import Problem
from hocket.model.messages import AskStep, Launch, Peer, StepVerb
from hocket.model.spec import Window
from hocket.model.steps import Accepted, Ended, Output, StepEvents, StepSpec, Written
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

SLEEPER = launch("1", "exec sleep 600")
LOOP = "while :; do sleep 0.02; done"

_GIVES: dict[StepVerb, type] = {"read": StepEvents, "write": Written}


class RawStep:
    """Makes each request exactly as it is told to, and again only if the shim was too slow."""

    def __init__(self, scheduler: Scheduler, name: str = "s", **changes: Any) -> None:
        self._scheduler = scheduler
        self._ask = replace(AskStep(0, "1", 1, "alice", "key1", "read", name, b""), **changes)
        self._next = 0

    def ask(self, verb: StepVerb, **body: object) -> Any:
        line = self._scheduler.ask_step(replace(self._ask, verb=verb, body=json.encode(body)))
        answer: object = steps.decode_reply(line, _GIVES.get(verb, Accepted))
        is_unknown = isinstance(answer, Problem) and answer.code == "unknown"
        return self.ask(verb, **body) if is_unknown else answer

    def start(self, script: str, **fields: Any) -> Any:
        return self.ask("start", spec=StepSpec(("sh", "-c", script), **fields))

    def read(self) -> StepEvents:
        page: StepEvents = self.ask("read", first=self._next)
        self._next += len(page.events)
        return page

    def line(self) -> str:
        """The next output that comes."""
        events = eventually(lambda: self.read().events)
        return b"".join(each.data for each in events if isinstance(each, Output)).decode().strip()

    def rest(self) -> tuple[bytes, int]:
        events = []
        while not (page := self.read()).complete:
            events += page.events
        *output, end = events + page.events
        assert isinstance(end, Ended)
        return b"".join(each.data for each in output if isinstance(each, Output)), end.code


def run(scheduler: Scheduler, one: Launch = SLEEPER) -> RawStep:
    scheduler.desire(one)
    eventually(lambda: scheduler.task(one.job))
    return RawStep(scheduler)


def test_the_shim_agrees_with_the_api() -> None:
    assert get_args(steps.StepSignal) == shim_steps.SIGNAL_NAMES
    assert shim_steps.SHELL == steps.SHELL
    assert (shim_steps.ENDING, shim_steps.SHUT_DOWN) == (steps.ENDING, steps.SHUT_DOWN)
    assert StepSpec(("ls",)).abandoned_after_s == timeouts.ABANDONED_AFTER_S
    assert step_server.MOST_REQUEST_BYTES == steps.MAX_REQUEST_BYTES


@pytest.mark.usefixtures("agent")
def test_a_request_that_comes_twice_acts_once(scheduler: Scheduler, tmp_path: Path) -> None:
    step, marks = run(scheduler), tmp_path / "marks"
    script = f"trap 'echo signalled' USR1; echo >>{marks}; echo ready; until cat; do :; done"
    assert step.start(script, input=True) == step.start(script, input=True) == Accepted()
    assert step.ask("read", first=0) == step.ask("read", first=0)
    assert step.line() == "ready"
    assert step.ask("write", offset=0, data=b"ab") == Written(2)
    assert step.ask("write", offset=0, data=b"abc") == Written(3)
    assert step.ask("write", offset=9, data=b"z").code == "malformed"
    assert eventually(lambda: len(step.ask("read", first=1).events) == 2)
    step.read()
    step.ask("signal", signal="SIGUSR1", key="k")
    eventually(lambda: "signalled" in step.line())
    step.ask("signal", signal="SIGUSR1", key="k")
    assert step.ask("write", offset=3, close=True) == Written(3, closed=True)
    assert step.rest() == (b"", 0)
    step.ask("end")
    assert step.start(script).code == "conflict"
    assert marks.read_text() == "\n"


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize("other", [{"user": "mallory"}, {"key": "another"}, {"attempt": 2}])
def test_a_job_s_number_is_not_enough(scheduler: Scheduler, other: dict[str, Any]) -> None:
    """After a restore, the scheduler may mean another job by it."""
    run(scheduler).start("echo secret; sleep 600")
    assert isinstance(RawStep(scheduler, "new", **other).start("true"), Problem)
    assert isinstance(RawStep(scheduler, **other).ask("read"), Problem)


@pytest.mark.usefixtures("agent")
def test_no_step_starts_once_the_shim_has_begun_to_end_the_task(scheduler: Scheduler) -> None:
    """At a time limit, neither the scheduler nor the agent knows yet."""
    script = f"trap 'echo warned' TERM; echo ready; {LOOP}"
    step = run(scheduler, launch("1", script, grace_s=600))
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(launch("1", script, time_limit_s=1, grace_s=600, limit_version=2))
    eventually(lambda: "warned" in scheduler.log("1"))
    assert step.start("true") == Problem("conflict", "the job is ending")


@pytest.mark.usefixtures("agent")
def test_a_stop_cuts_the_start_of_a_large_step_short(scheduler: Scheduler) -> None:
    """The first process stands in for the agent. The job itself holds out, to keep the shim."""
    step = run(scheduler, launch("1", f"trap '' TERM; echo ready; {LOOP}", grace_s=600))
    eventually(lambda: scheduler.log("1"))
    processes = ({"FIRST": "yes"}, *({},) * (shim_steps.MOST_PROCESSES - 1))
    answer = step.start(f"[ $FIRST ] && kill -{STOP.value} $PPID", processes=processes)
    assert "the job is ending" in answer.message


@pytest.mark.usefixtures("agent")
def test_output_that_is_not_taken_holds_up_the_step_and_is_not_lost(scheduler: Scheduler) -> None:
    step, size_bytes = run(scheduler), 3 * shim_step.MOST_HELD_BYTES
    step.start(f"echo $$; read go; exec head -c {size_bytes} /dev/zero", input=True)
    process = psutil.Process(int(step.line()))
    step.ask("write", data=b"\n")
    eventually(lambda: process.io_counters().write_chars > shim_step.MOST_HELD_BYTES)
    assert RawStep(scheduler, "another").start("sleep 1") == Accepted()
    assert RawStep(scheduler, "another").rest() == (b"", 0)
    assert process.io_counters().write_chars < 2 * shim_step.MOST_HELD_BYTES
    assert step.rest() == (bytes(size_bytes), 0)


@pytest.mark.usefixtures("agent")
def test_input_that_is_not_taken_holds_up_no_signal(scheduler: Scheduler) -> None:
    step = run(scheduler)
    step.start("exec sleep 600", input=True)
    data, offset = bytes(steps.MAX_WRITE_BYTES), 0
    while (taken := step.ask("write", offset=offset, data=data).offset) > offset:
        offset = taken
    step.ask("signal", signal="SIGINT")
    assert step.rest() == (b"", 128 + signal.SIGINT)


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize("left", ["sleep 600", "yes"])
def test_a_step_ends_whatever_it_leaves_behind(scheduler: Scheduler, left: str) -> None:
    step = run(scheduler)
    step.start(f"{left} & exit 5")
    assert step.rest()[1] == 5


@pytest.mark.usefixtures("agent")
def test_a_step_whose_client_has_gone_is_hung_up_and_the_job_goes_on(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    step = run(scheduler)
    step.start(f"trap ': >{tmp_path}/hup; exit' HUP; yes", abandoned_after_s=1)
    eventually((tmp_path / "hup").exists)
    assert "nothing was heard from its client for 1 s" in step.ask("read").message
    assert (task := scheduler.task("1")) and task.exit is None


@pytest.mark.usefixtures("agent")
def test_a_task_has_only_so_many_step_processes(scheduler: Scheduler) -> None:
    step = run(scheduler)
    assert step.start("true", processes=({},) * shim_steps.MOST_PROCESSES) == Accepted()
    assert "at most" in RawStep(scheduler, "more").start("true").message
    step.ask("end")
    eventually(lambda: RawStep(scheduler, "more").start("true") == Accepted())


@pytest.mark.usefixtures("agent")
def test_the_warning_reaches_a_shell_s_command_and_then_the_shell_is_hung_up(
    scheduler: Scheduler,
) -> None:
    job = launch("1", "exec sleep 600", grace_s=3600)
    step = run(scheduler, job)
    step.start("PS1= exec bash --norc --noediting", terminal=Window(24, 80))
    typed = f"""sh -c 'trap "echo w""arned; exit" TERM; echo r""eady; {LOOP}'\n"""
    step.ask("write", data=typed.encode())
    eventually(lambda: "ready" in step.line())
    scheduler.desire(replace(job, stop=True))
    output, code = step.rest()
    assert (b"warned" in output, code) == (True, 128 + signal.SIGHUP)
    assert scheduler.exit_of("1")


@pytest.mark.usefixtures("agent")
def test_a_step_from_outside_neither_spoils_a_save_nor_passes_for_one(scheduler: Scheduler) -> None:
    stubborn, obliging = f"trap '' TERM; echo; {LOOP}", f"trap exit TERM; echo; {LOOP}"
    saver = launch("1", f"trap 'exit 0' TERM; echo ready; {LOOP}", stoppable=True, trainer="sh")
    deaf = launch("2", "exec sleep 600", stoppable=True, save_limit_s=1, slots=(1,))
    scheduler.desire(saver, deaf)
    eventually(lambda: scheduler.task("2") and scheduler.log("1"))
    for job, script in ("1", stubborn), ("2", obliging):
        step = RawStep(scheduler, job=job, key=f"key{job}")
        step.start(script)
        step.line()
    scheduler.desire(*(replace(each, stop=True, save=True) for each in (saver, deaf)))
    assert scheduler.exit_of("1").save == "in_time"
    assert "none of its processes handles" in scheduler.exit_of("2").fault


@pytest.mark.usefixtures("agent")
def test_a_step_from_outside_is_signalled_only_once_a_stop_is_certain(
    scheduler: Scheduler,
) -> None:
    script = f"trap 'echo saved; exit 0' TERM; echo ready; {LOOP}"
    saver = launch("1", script, stoppable=True, trainer="sh")
    step = run(scheduler, saver)
    eventually(lambda: scheduler.log("1"))
    step.start("echo; exec sleep 600")
    step.line()
    scheduler.desire(replace(saver, proposed_stop=1))
    eventually(lambda: scheduler.task("1").answered_stop)
    assert "saved" not in str(scheduler.log("1"))
    scheduler.desire(replace(saver, stop=True, save=True))
    assert step.rest()[1] == 143
    assert scheduler.exit_of("1").save == "in_time"


def test_a_step_goes_through_the_launcher_which_sees_none_of_its_choices(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    launcher = """sh -c 'echo "launcher in $PWD sees [$MINE$JOBS]"; exec "$@"' launcher"""
    unstarted.start(scheduler, f"--launcher={launcher}")
    step = run(scheduler, launch("1", "exec sleep 600", env={"JOBS": "j", "MINE": "old"}))
    step.start("echo $PWD $MINE $JOBS", env={"MINE": "m"}, workdir=str(tmp_path))
    assert step.rest() == (f"launcher in / sees []\n{tmp_path} m j\n".encode(), 0)


@pytest.mark.usefixtures("agent")
def test_a_server_that_only_waits_for_steps_does_not_fail_at_the_time_limit(
    scheduler: Scheduler,
) -> None:
    """With the scheduler away, it cannot know that the job's command has ended well."""
    peers = (Peer(1, "127.0.0.1", 29_500), Peer(0, "127.0.0.1", 29_500))
    idle = launch("1", "false", process_per="job", node_rank=1, peers=peers, time_limit_s=0.2)
    scheduler.desire(idle)
    assert scheduler.exit_of("1").is_success
