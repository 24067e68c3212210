import os
import pwd
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import pytest

from hocket.agent.executor.accounts import Accounts
from hocket.model.batch import Batch
from hocket.model.errors import HocketError
from hocket.site.config import Site
from hocket.site.identity import Identity
from tests.agent.launches import FILL_SHM, launch
from tests.agent.rig import WITH_SMALL_SHM, AgentProcess, Scheduler
from tests.agent.shim.test_saving import tell_to_save


@pytest.fixture
def credentials(site: Site) -> Path:
    return site.credentials_file(Identity.server(0))


@pytest.mark.parametrize(
    ("user", "objection"),
    [
        ("root", "could read"),
        ("admin", "could read"),
        ("daemon", "system account"),
        ("no-such-person", "no account"),
    ],
)
def test_unsafe_and_unknown_accounts_are_refused(
    credentials: Path, user: str, objection: str
) -> None:
    with pytest.raises(HocketError, match=objection):
        Accounts(credentials, {"admin": "root"}).find(user)


def test_credentials_that_others_can_read_are_refused(credentials: Path) -> None:
    credentials.chmod(0o640)
    with pytest.raises(HocketError, match="chmod 600"):
        Accounts(credentials, {})


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change accounts")
def test_a_job_runs_as_its_account_and_reaches_nothing_of_the_agent_s(
    unstarted: AgentProcess, scheduler: Scheduler, credentials: Path, tmp_path: Path
) -> None:
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
    script = f"""id -u; id -G; echo $USER >/dev/stdout; ls /proc/self/fd | wc -l
        [ -w $HOCKET_GATE ] && echo gate
        (cat {credentials} || cat /proc/$PPID/fd/0 || kill -0 $PPID || echo refused) 2>/dev/null"""
    scheduler.desire(
        launch("1", script, workdir="/"), launch("2", user="root", slots=(1,), workdir="/")
    )
    assert scheduler.exit_of("1").code == 0
    nobody = pwd.getpwnam("nobody")
    expected = [str(nobody.pw_uid), str(nobody.pw_gid), "nobody", "4", "gate", "refused"]
    assert scheduler.log("1").split() == expected
    assert scheduler.exit_of("2").cause == "spawn_failed"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change accounts")
def test_a_job_that_tidies_its_shared_memory_keeps_hockets_files(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    unstarted.prefix = WITH_SMALL_SHM
    unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
    tidies = """had=$(ls -A /dev/shm); touch /dev/shm/own; find /dev/shm -mindepth 1 -delete
        [ "$(ls -A /dev/shm)" = "$had" ] && [ -w $HOCKET_GATE -a -w $HOCKET_GATE.stops ]"""
    scheduler.desire(launch("1", tidies, workdir="/"))
    assert scheduler.exit_of("1").code == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change accounts")
def test_what_a_job_leaves_in_shared_memory_goes_with_it(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    unstarted.prefix = WITH_SMALL_SHM
    unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
    scheduler.desire(launch("1", FILL_SHM, workdir="/"))
    assert scheduler.exit_of("1").code == 0
    scheduler.desire(
        launch(
            "2", "[ -s $HOCKET_GATE ] && ls -A /dev/shm | cut -d. -f1,2 | uniq | wc -l", workdir="/"
        )
    )
    assert scheduler.exit_of("2").code == 0
    assert scheduler.log("2") == "1\n"
    assert scheduler.status and not scheduler.status.problem


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change accounts")
def test_no_job_can_take_a_lock_that_the_next_agent_needs(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    """To open a file is enough, even for reading. The folder is as open as the agent allows."""
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    with TemporaryDirectory() as folder:
        unstarted.runtime = Path(folder)
        unstarted.runtime.chmod(0o755)
        unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
        script = f"""for file in {folder}/* {folder}/new; do
            ( (: <$file) || (: >>$file) || echo refused) 2>/dev/null; done"""
        scheduler.desire(launch("1", script, workdir="/"))
        assert scheduler.exit_of("1").code == 0
        assert scheduler.log("1").split() == ["refused"] * 5


def test_a_runtime_folder_that_a_job_could_write_to_is_refused(unstarted: AgentProcess) -> None:
    unstarted.runtime.mkdir()
    unstarted.runtime.chmod(0o1777)
    ended = subprocess.run([*unstarted.command, "--single-user"], capture_output=True, text=True)
    assert "other accounts can write" in ended.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change accounts")
def test_a_checkpoint_is_looked_at_with_the_jobs_own_rights(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
    trainer = """trap "echo >/dev/shm/run/at; chmod $0 /dev/shm/run; exit 0" TERM
        mkdir /dev/shm/run; echo ready; while :; do sleep 0.01; done"""
    options: dict[str, Any] = {"workdir": "/", "stoppable": True, "checkpoint": "/dev/shm/run"}
    tell_to_save(
        scheduler,
        launch("1", f"sh -c '{trainer}' 700 | cat", **options),
        launch("2", f"sh -c '{trainer}' 000 | cat", slots=(1,), **options),
    )
    ends = map(scheduler.exit_of, "12")
    assert [(end.save, end.checkpoint_changed) for end in ends] == [
        ("in_time", True),
        ("in_time", False),
    ]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change accounts")
def test_output_files_are_opened_as_the_job_s_account(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
    with TemporaryDirectory() as name:
        (shared := Path(name)).chmod(0o777)
        (shared / "root's").write_text("kept")
        (shared / "link").symlink_to("root's")
        scheduler.desire(
            launch("1", "echo hi >/dev/stdout", workdir=name, output="new/%j"),
            launch("2", "echo hi", workdir=name, output="link", slots=(1,)),
        )
        assert scheduler.exit_of("1").code == 0
        assert scheduler.exit_of("2").detail.endswith("link': Permission denied")
        assert ((shared / "new/1").owner(), (shared / "new/1").read_text()) == ("nobody", "hi\n")
        assert (shared / "root's").read_text() == "kept"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change accounts")
def test_a_batch_script_is_its_account_s_alone_and_cannot_change_its_folder(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
    script = """stat -c '%U %a' $0; cd ${0%/*}
        (ln -sf /etc/shadow requeue || mv bin old || mv $PWD $PWD.old || echo refused) 2>&-
        echo >$HOCKET_REQUEUE_FILE; exec sleep 600"""
    scheduler.desire(launch("1", batch=Batch(script), workdir="/"))
    assert scheduler.exit_of("1").requeue
    assert scheduler.log("1").split() == ["nobody", "700", "refused"]
