"""An agent on another machine than the server's proves nothing about that server's tasks."""

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, snapshot
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import START_S, Driver
from tests.scheduler.invariants import loaded

LOST, WELL = Exit("lost"), Exit("exited", 0)


def boot(
    site: Driver,
    table: str,
    address: str,
    issued_ms: int,
    *tasks: TaskStatus,
    finished: tuple[TaskStatus, ...] = (),
    board: str = "",
) -> bool:
    """Whether a new agent of server 0 is registered."""
    name = f"boot{site.state.ledger.position}"
    status = Status(
        name, site.state.servers[0].incarnation, address, 9000, tasks, table, ended=finished
    )
    status = replace(status, machine=Machine(board=board))
    had_told = not site.state.servers[0].gap
    site.do(commands.Reported(0, 0, status, issued_ms=issued_ms))
    if had_told and (server := site.state.servers[0]).gap:  # it is asked for its ends, and answers
        status = replace(status, replaces=server.incarnation)
        site.do(commands.Reported(0, 0, status, issued_ms=issued_ms))
    return site.state.servers[0].incarnation == name


@pytest.fixture
def job(site: Driver) -> str:
    job = site.run(JobSpec(("train",), 8), 0)
    assert boot(site, "table", "host0", 2000, TaskStatus(job, 1))
    return job


def test_a_replaced_machine_stays_out(site: Driver, job: str) -> None:
    assert not boot(site, "other", "host0", 1000)
    assert site.state_of(job) == "running"


def test_a_copy_at_another_address_waits_for_a_fence(site: Driver, job: str) -> None:
    assert not boot(site, "other", "elsewhere", 2000)
    assert site.state_of(job) == "running"
    site.fence(0)
    assert boot(site, "other", "elsewhere", 2000)


def test_a_reboot_needs_no_fence(site: Driver, job: str) -> None:
    assert boot(site, "other", "host0", 2000)
    assert site.state_of(job) == "failed"


def test_a_successor_of_the_same_name_waits_if_the_old_machine_came_first(
    site: Driver, job: str
) -> None:
    assert not boot(site, "other", "host0", 3000)
    assert site.state_of(job) == "running"
    site.fence(0)
    assert boot(site, "other", "host0", 3000)


def test_credentials_can_be_renewed_under_a_job(site: Driver, job: str) -> None:
    assert boot(site, "table", "host0", 3000, TaskStatus(job, 1))


@pytest.mark.parametrize("servers", [(0, 1), (0,)])
def test_a_reboot_with_renewed_credentials_is_let_in_if_its_task_never_began(
    site: Driver, servers: tuple[int, ...]
) -> None:
    assert boot(site, "table", "host0", 2000)
    site.place(job := site.submit(JobSpec(("train",), 8 * len(servers))), *servers)
    assert site.state.jobs[job].latest.standby and boot(site, "other", "host0", 3000)
    assert not site.state.servers[0].tasks


def test_an_agent_that_finds_its_tasks_may_change_its_address(site: Driver, job: str) -> None:
    assert boot(site, "other", "elsewhere", 2000, TaskStatus(job, 1))


def test_a_restore_lets_in_no_copy_at_another_address(site: Driver, job: str) -> None:
    site.do(commands.Restored(int(START_S) + 60))
    assert not boot(site, "other", "elsewhere", 2000)
    assert boot(site, "table", "host0", 2000, TaskStatus(job, 1))
    assert site.state_of(job) == "running"


def test_nor_while_a_forgotten_job_may_run(site: Driver) -> None:
    assert boot(site, "table", "host0", 2000)
    site.do(commands.Restored(int(START_S) + 60))
    assert not boot(site, "other", "elsewhere", 2000)
    assert boot(site, "table", "host0", 2000, TaskStatus("999", 1))
    assert not boot(site, "other", "elsewhere", 2000)
    assert desired(site.state, 0).spared == ("999",)
    site.fence(0)
    assert boot(site, "other", "elsewhere", 2000)


def test_a_machine_that_was_replaced_since_the_backup_keeps_its_jobs(
    site: Driver, job: str
) -> None:
    site.do(commands.Restored(int(START_S) + 60))
    assert boot(site, "other", "elsewhere", 3000, TaskStatus("999", 1))
    assert desired(site.state, 0).spared == ("999",)


def restore_and_hear(site: Driver, table: str, after_s: int = 60) -> None:
    site.keeps_revocations = False
    site.do(commands.Restored(int(START_S) + after_s))
    site.now_s = START_S + after_s + 60
    assert site.refusal(commands.TrustMachines()) == "conflict"
    assert boot(site, table, "host0", 2000)
    for server in 1, 2, 3:
        site.report(server, boot=f"at{after_s}", replaces=site.state.servers[server].incarnation)


@pytest.fixture
def waiting(site: Driver) -> str:
    assert boot(site, "table", "host0", 2000)
    return site.submit(JobSpec(("train",), 8))


@pytest.mark.parametrize("table", ["rebooted", "table"], ids=["rebooted", "stayed on"])
def test_no_release_rests_on_a_machine_that_was_replaced_since_the_backup(
    site: Driver, waiting: str, table: str
) -> None:
    """The job has since begun on the new machine, which has yet to be heard."""
    restore_and_hear(site, table)
    assert site.refusal(commands.Release(waiting, "admin")) == "conflict"
    site.do(commands.TrustMachines())
    assert site.refusal(commands.Release(waiting, "admin")) is None


def test_nor_does_a_cancellation(site: Driver, waiting: str) -> None:
    restore_and_hear(site, "table")
    site.do(commands.Cancel(waiting, "admin"))
    assert site.state_of(waiting) == "held"
    site.do(commands.TrustMachines())
    assert site.state_of(waiting) == "cancelled"


@pytest.mark.parametrize("then", ["it is heard", "it has run nothing", "it is given up"])
def test_nor_if_its_successor_has_a_copy_of_its_credentials(
    site: Driver, waiting: str, then: str
) -> None:
    backup = loaded(snapshot.encode(site.state))
    site.fence(0)
    boot(site, "successor", "elsewhere", 2000)
    site.place(waiting, 0)
    kept, site.state = commands.Revoke(site.state.ledger.revoked_ms), backup
    restore_and_hear(site, "table")
    site.do(kept, *(commands.KeptRevocations(replica, 3, 0) for replica in range(3)))
    assert site.refusal(commands.Release(waiting, "admin")) == "conflict"
    if then == "it is given up":
        site.do(commands.TrustMachines(), kept)
    else:
        running = [TaskStatus(waiting, 1)] * (then == "it is heard")
        assert boot(site, "successor", "elsewhere", 2000, *running)
        assert desired(site.state, 0).spared == (waiting,) * len(running)
    refusal = site.refusal(commands.Release(waiting, "admin"))
    assert refusal == ("conflict" if then == "it is heard" else None)


@pytest.mark.parametrize(("board", "refusal"), [("old", "conflict"), ("new", None)])
def test_nor_if_it_has_its_address_too(site: Driver, waiting: str, board: str, refusal) -> None:
    assert boot(site, "table", "host0", 2000, board="old")
    backup = loaded(snapshot.encode(site.state))
    assert boot(site, "successor", "host0", 2000, board="new")
    kept, site.state = commands.Revoke(site.state.ledger.revoked_ms), backup
    site.do(commands.Restored(int(START_S) + 60), kept)
    assert boot(site, "rebooted", "host0", 2000, board=board)
    for server in 1, 2, 3:
        site.fence(server)
    assert site.refusal(commands.Release(waiting, "admin")) == refusal


@known_bug("a reboot would look the same")
def test_nor_if_it_has_even_its_firmware_s_uuid(site: Driver, waiting: str) -> None:
    assert boot(site, "table", "host0", 2000, board="same")
    backup = loaded(snapshot.encode(site.state))
    assert boot(site, "successor", "host0", 2000, board="same")
    site.place(waiting, 0)
    assert site.state_of(waiting) == "starting"
    kept, site.state = commands.Revoke(site.state.ledger.revoked_ms), backup
    site.do(commands.Restored(int(START_S) + 60), kept)
    assert boot(site, "rebooted", "host0", 2000, board="same")
    for server in 1, 2, 3:
        site.fence(server)
    with the_bug():
        assert site.refusal(commands.Release(waiting, "admin")) == "conflict"


@pytest.mark.parametrize("first", ["the successor", "a fence"])
def test_a_move_holds_nothing_up_if_the_old_machine_stays_away(
    site: Driver, waiting: str, first: str
) -> None:
    backup = loaded(snapshot.encode(site.state))
    assert boot(site, "successor", "elsewhere", 2000)
    kept, site.state = commands.Revoke(site.state.ledger.revoked_ms), backup
    site.do(commands.Restored(int(START_S) + 60), kept)
    if first == "a fence":
        site.fence(0)
    else:
        assert boot(site, "successor", "elsewhere", 2000, TaskStatus("999", 1))
    for server in 1, 2, 3:
        site.fence(server)
    assert site.refusal(commands.Release(waiting, "admin")) is None


def test_nothing_waits_if_most_replicas_kept_their_revocations(site: Driver, waiting: str) -> None:
    restore_and_hear(site, "rebooted")
    for replica, since_s in (0, 0), (0, 0), (1, site.state.ledger.restored_s):
        site.do(commands.KeptRevocations(replica, 3, since_s))
    assert site.refusal(commands.Release(waiting, "admin")) == "conflict"
    site.do(commands.KeptRevocations(2, 3, 0))
    assert site.refusal(commands.Release(waiting, "admin")) is None


def test_a_server_that_the_backup_lacks_is_in_doubt_too(site: Driver, waiting: str) -> None:
    restore_and_hear(site, "table")
    site.do(commands.Unlisted((4,)), commands.AddServer(NewServer("later", rack=1)))
    site.do(commands.Reported(4, 0, Status("boot", "", "host4", 9000, (), "its table")))
    assert site.refusal(commands.Release(waiting, "admin")) == "conflict"
    site.do(commands.TrustMachines())
    assert site.refusal(commands.Release(waiting, "admin")) is None


def test_a_backup_that_is_taken_in_doubt_keeps_it(site: Driver, waiting: str) -> None:
    restore_and_hear(site, "rebooted")
    since_s = site.state.ledger.restored_s
    restore_and_hear(site, "rebooted", after_s=600)
    for replica in range(3):
        site.do(commands.KeptRevocations(replica, 3, since_s))
    assert site.refusal(commands.Release(waiting, "admin")) == "conflict"


@pytest.mark.parametrize("end", [LOST, WELL])
@pytest.mark.parametrize("is_recorded", [False, True])
def test_what_a_machine_once_ran_does_not_let_it_in_after_a_restore(
    site: Driver, job: str, end: Exit, is_recorded: bool
) -> None:
    site.do(commands.Restored(int(START_S) + 60))
    old = (TaskStatus("999", 1, end),)
    tasks, finished = ((), old) if is_recorded else (old, ())
    assert not boot(site, "other", "elsewhere", 2000, *tasks, finished=finished)
    assert site.state_of(job) == "running"


@pytest.mark.parametrize("is_recorded", [False, True])
def test_the_end_of_the_backup_s_own_task_does(site: Driver, job: str, is_recorded: bool) -> None:
    site.do(commands.Restored(int(START_S) + 60))
    own = (TaskStatus(job, 1, WELL),)
    tasks, finished = ((), own) if is_recorded else (own, ())
    assert boot(site, "other", "elsewhere", 2000, *tasks, finished=finished)
    assert site.state_of(job) == "succeeded"


def test_a_reboot_with_renewed_credentials_needs_no_fence_if_the_disk_has_its_tasks(
    site: Driver, job: str
) -> None:
    assert boot(site, "other", "host0", 3000, TaskStatus(job, 1, LOST))
    assert site.state_of(job) == "failed"
    assert boot(site, "third", "host0", 4000)  # nor if it has none
