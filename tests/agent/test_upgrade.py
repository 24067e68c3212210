"""What an agent finds after an upgrade: the shims, logs and folders of the release before."""

import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

import hocket
from hocket.client import inside
from hocket.client.errors import Refused
from hocket.model import steps
from hocket.model.formats import AGENT_DISK
from hocket.model.messages import Peer
from hocket.site.authority import shared_credentials
from hocket.site.create import local_replicas
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.agent.shim.test_step_port import ask
from tests.waiting import eventually

# Its shims have the orders of format 1, and like those of that time they die if told to hold.
CANNOT_HOLD = """
from hocket.agent.executor.orders import Host
orders_for = Host.orders_for
Host.orders_for = lambda *given: {
    name: value for name, value in orders_for(*given).items() if name != "has_peers"
}
"""


def test_an_earlier_release_s_shim_is_not_told_to_hold(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    agent, program = unstarted, unstarted.program
    agent.program = CANNOT_HOLD + program
    agent.start(scheduler)
    peers = Peer(0, "127.0.0.1", 29_500), Peer(1, "127.0.0.2", 29_500)
    script = "trap 'exit 7' TERM; echo ready; sleep 600 & wait"
    scheduler.desire(job := launch("1", script, peers=peers, stoppable=True))
    eventually(lambda: scheduler.log("1"))
    agent.kill()
    agent.program = program
    agent.start(scheduler)
    scheduler.desire(replace(job, save=True, hold=True))
    eventually(lambda: (task := scheduler.task("1")) and (task.held or task.exit))
    scheduler.desire(replace(job, stop=True))
    assert scheduler.exit_of("1").code == 7


def test_a_release_that_is_installed_under_a_running_agent_fails_no_job(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    installed = shutil.copytree(Path(hocket.__file__).parent, tmp_path / "installed/hocket")
    unstarted.program = f"import sys; sys.path.insert(0, '{installed.parent}'); {unstarted.program}"
    unstarted.start(scheduler)
    shutil.rmtree(installed)
    scheduler.desire(launch("1", "true"))
    assert scheduler.exit_of("1").is_success


OF_FORMAT_2 = """
from hocket.agent.executor.orders import Host
orders_for = Host.orders_for
newer = "starts_steps holding meeting peers node_rank awaits_peers enter_network".split()
Host.orders_for = lambda *given: {
    name: value for name, value in orders_for(*given).items() if name not in newer
}
"""


def test_a_shim_runs_the_orders_of_an_agent_of_format_2(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    """That agent starts whichever shim is installed."""
    unstarted.program = OF_FORMAT_2 + unstarted.program
    unstarted.start(scheduler)
    scheduler.desire(launch("1", "true"))
    assert scheduler.exit_of("1").is_success


def test_steps_start_under_a_shim_that_takes_no_news(monkeypatch: pytest.MonkeyPatch) -> None:
    """A running script's next `srun` is of the new release."""
    verbs = []

    def as_before(_: object, verb: str, *__: object) -> steps.Accepted:
        verbs.append(verb)
        if verb == "tell":
            raise Refused("not_found", "there is no such step")
        return steps.Accepted()

    monkeypatch.setattr(inside._Shim, "_send", as_before)
    monkeypatch.setattr(inside, "_teller", inside._teller.__wrapped__)
    for name in "STEP_KEY", "ATTEMPT", "ADDRESSES", "PORTS":
        monkeypatch.setenv(f"HOCKET_{name}", "1")
    inside.start_step(0, steps.StepSpec(("true",))).close()
    assert "start" in verbs


@pytest.mark.usefixtures("agent")
def test_an_earlier_release_s_srun_can_reach_a_new_shim(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    """It has the key, but does not ask for the name that is made from it."""
    port = local_replicas(1)[0].api_port
    peers = tuple(Peer(each, f"127.0.0.{each + 1}", port - steps.PORT_OFFSET) for each in (0, 1))
    script = "echo ready; exec sleep 600"
    scheduler.desire(launch("1", script, peers=peers, process_per="job", step_secret=bytes(32)))
    eventually(lambda: scheduler.log("1"))
    (key := tmp_path / "key").write_text(shared_credentials(bytes(32)))
    assert ask(port, key, "127.0.0.1")


def leave_log(data: Path) -> None:
    (data / "logs/1.1").mkdir(parents=True)
    (data / "logs/1.1/0.log").write_text("kept")
    (data / "format-1").touch()


def test_a_log_with_no_mark_is_shown_only_if_it_is_younger_than_the_job(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    submitted_s = time.time()
    leave_log(unstarted.data)
    unstarted.start(scheduler)
    whose = {"user": "alice", "key": "key1"}
    assert scheduler.log("1", **whose, submitted_s=submitted_s) == "kept"
    assert scheduler.log("1", **whose, submitted_s=time.time() + 60) == ""
    assert scheduler.log("1", **whose) == ""


def test_a_marked_log_is_no_other_submission_s_however_young(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", "echo secret"))
    scheduler.exit_of("1")
    assert scheduler.log("1", user="bob", key="key1", submitted_s=0.0) == ""


def test_an_earlier_release_s_folders_are_taken_over(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    """That release would misread the new shims, so it must find a mark that it refuses."""
    for folder in unstarted.data, unstarted.runtime:
        folder.mkdir(0o700)
        (folder / "format-1").touch()
    unstarted.start(scheduler)
    assert AGENT_DISK.version > 1
    for folder in unstarted.data, unstarted.runtime:
        assert (folder / f"format-{AGENT_DISK.version}").exists()
