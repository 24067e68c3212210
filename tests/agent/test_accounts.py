import os
import pwd
import socket
from pathlib import Path

import pytest

from hocket.agent.accounts import Accounts
from hocket.agent.keepers import server_marks
from hocket.model.errors import HocketError
from hocket.site.config import Site
from hocket.site.identity import Identity
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler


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
def test_a_job_that_takes_the_agent_s_lock_does_not_keep_it_from_starting(
    unstarted: AgentProcess, scheduler: Scheduler, site: Site
) -> None:
    lock = f"\0hocket-agent-{server_marks(site, 0).start:x}"
    with socket.socket(socket.AF_UNIX) as squatter:
        os.seteuid(pwd.getpwnam("nobody").pw_uid)
        try:
            squatter.bind(lock)
            squatter.listen()
        finally:
            os.seteuid(0)
        unstarted.start(scheduler)
        scheduler.desire(launch("1", "true"))
        assert scheduler.exit_of("1").code == 0
