"""After Ctrl-C a command claims nothing that it does not know."""

import io
from unittest.mock import Mock

import pytest

from hocket.cli.main import run
from hocket.client import Client
from hocket.slurm import main as slurm
from tests.scheduler.served import Served


@pytest.mark.parametrize("words", [["wait", "1"], ["cancel", "1", "2"], ["drain", "server0"]])
def test_it_exits_as_interrupted_programs_do(words, monkeypatch, capsys):
    monkeypatch.setattr(Client, "for_site", Mock(side_effect=KeyboardInterrupt))
    assert run(words) == 130
    assert not capsys.readouterr().err.strip()


def test_a_declined_question_has_done_nothing(monkeypatch, capsys):
    monkeypatch.setattr("sys.stdin", terminal := io.StringIO("n\n"))
    terminal.isatty = lambda: True
    assert run(["fence", "server0"]) == 1
    assert "nothing was done" in capsys.readouterr().err


def test_sbatch_names_the_key_of_a_job_that_it_may_have_made(tmp_path, monkeypatch, capsys):
    def interrupted(client, route, given, call=Client.call, **parts):
        answer = call(client, route, given, **parts)
        if route.method == "POST":
            raise KeyboardInterrupt
        return answer

    with Served(tmp_path, 1) as served:
        monkeypatch.setattr(Client, "for_site", lambda: served.client())
        monkeypatch.setattr(Client, "call", interrupted)
        assert slurm.run("sbatch", ["--gpus=1", "--wrap=true"]) == 75
        (job,) = served.client().jobs().jobs
    assert f"--key {job.key}" in capsys.readouterr().err
