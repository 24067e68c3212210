"""What a submitter gives either reaches the job, or is refused."""

import os
import signal
from pathlib import Path
from types import SimpleNamespace

import pytest

from hocket.client import Client, JobSpec, Refused
from hocket.model import routes
from tests.cli.test_outages import scheduler  # noqa: F401


@pytest.mark.parametrize(
    "command",
    ["python -", "python3 -u - a", "bash", "/bin/sh -s a", "bash /dev/stdin", "uv run python -"],
)
def test_a_program_on_standard_input_is_refused(hocket, command):
    assert "standard input" in hocket.refused(f"submit --hold -- {command}")


@pytest.mark.parametrize(
    "command",
    ["which python", "env which sh", "python -V", "python a.py -", "python -s a.py", "sh - a.sh"],
)
def test_but_not_a_command_that_only_looks_like_one(hocket, command):
    assert hocket.state(hocket.run(f"submit --hold -- {command}")) == "held"


def test_a_rank_that_hocket_would_replace_is_refused(hocket):
    assert "RANK" in hocket.refused("submit --hold --env RANK=64 -- true")
    assert "NODE_RANK" in hocket.refused("shell --env NODE_RANK=1 -- true")
    with Client.for_site() as client, pytest.raises(Refused, match="RANK"):
        client.submit(JobSpec(("true",), env={"RANK": "64"}))


def test_any_other_variable_that_it_replaces_is_named(hocket):
    result = hocket.attempt("submit --hold -e RANK=0 -e MASTER_PORT=1234 -e SEED=1 -- true")
    assert result.code == 0 and "MASTER_PORT" in result.err and "SEED" not in result.err


def test_a_job_gets_its_submitter_s_umask(hocket):
    before = os.umask(0o027)
    try:
        hocket.run("submit --follow --output log -- touch by-command")
        with Client.for_site() as client:
            client.wait(client.submit(JobSpec(("touch", "by-client"))).job)
    finally:
        os.umask(before)
    assert {Path(it).stat().st_mode & 0o777 for it in ("log", "by-command", "by-client")} == {0o640}


@pytest.mark.parametrize(
    ("outage_s", "code", "said"), [(300, 1, "job 7 is cancelled"), (900, 75, "`hocket cancel 7`")]
)
def test_a_waiting_shell_is_cancelled_through_an_outage(
    offline,
    scheduler,  # noqa: F811
    monkeypatch,
    outage_s,
    code,
    said,
):
    scheduler.spared.append(routes.WHOAMI)
    scheduler.outage_s, scheduler.answers[routes.CANCEL] = outage_s, SimpleNamespace()
    monkeypatch.setattr(Client, "attach", lambda *_: signal.raise_signal(signal.SIGTERM))
    result = offline.attempt("shell -- true")
    assert result.code == code and said in result.err


def test_and_though_its_closing_terminal_hangs_up_twice(hocket, monkeypatch):
    def cancel(*arguments, real=Client.cancel, **named):
        signal.raise_signal(signal.SIGHUP)
        return real(*arguments, **named)

    with monkeypatch.context() as patch:
        patch.setattr(Client, "attach", lambda *_: signal.raise_signal(signal.SIGHUP))
        patch.setattr(Client, "cancel", cancel)
        assert "is cancelled" in hocket.attempt("shell -- sleep 600").err


def test_why_advises_the_release_that_ends_an_element_s_hold(hocket):
    array = hocket.run("submit --hold --array 0-1 -- true")
    assert f"`hocket release {array}`" in hocket.why(f"{array}_0")
