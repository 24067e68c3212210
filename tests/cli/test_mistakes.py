"""What the command line says to mistakes, with no cluster running."""

from pathlib import Path

import pytest

from hocket.cli.options import duration_s
from hocket.client import Client
from hocket.model.cluster import Cluster
from hocket.site.create import create_site, local_replicas
from tests.cli.shell import Shell


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("jobs", "no site is here"),
        ("jbos", "Did you mean 'jobs'"),
        ("status", "Missing argument"),
        ("submit", "say what to run"),
        ("submit job.toml", "--file job.toml"),
        ("submit --file job.toml", "job.toml: No such file"),
        ("submit -n 0 --servers 0 -- true", "servers: expected at least 1"),
        ("squeue -u me", "use `hocket jobs`"),
        ("submit --gpus=2 -- true", "use --accelerators"),
        ("exec 1 ls -l", "put -- before the command"),
        ("exec 1 df -h", "put -- before the command"),
        ("exec -e A 1 --node-rank 1 grep -e word file", "put -- before the command"),
        ("exec 1 git log -- file", "put -- before the command"),
        ("fair-share", "Choose from: on, off"),
        ("submit tarin.sbatch", "no such script"),
        ("submit --tenant 'a b' -- true", "tenant: expected letters, digits"),
        ("submit --time-limit 5 -- true", "not a duration"),
        ("submit --signal KILL -- true", "warning_signal"),
        ("submit --gbps 100 -- true", "together"),
        ("submit --env NOT_SET_ANYWHERE -- true", "no such variable"),
        ("quota vision many", "neither a number"),
        ("link down rack0", "not a link"),
    ],
)
def test_a_mistake_gets_one_line(offline: Shell, line: str, complaint: str) -> None:
    assert complaint in offline.refused(line)


def test_a_script_that_could_not_be_run_is_refused_before_it_waits(offline: Shell) -> None:
    Path("train.py").touch()
    assert "submit `python train.py`" in offline.refused("submit train.py")


@pytest.mark.parametrize("command", ["", "submit", "server add"])
def test_help_shows_no_value_for_a_flag(offline: Shell, command: str) -> None:
    text = offline.run(f"{command} --help")
    assert "--help" in text and "<bool>" not in text


def test_a_bad_job_file_is_named_with_its_line_and_field(offline: Shell) -> None:
    Path("job.toml").write_text('command = ["true"]\naccelerators = "many"\n')
    assert "job.toml:2: accelerators: " in offline.refused("submit --file job.toml")


@pytest.mark.parametrize("line", ["status \udcff", "link degraded rack0:spine0 --gbps nan"])
def test_what_json_cannot_say_is_not_sent(offline: Shell, line: str) -> None:
    create_site(Path("site"), Cluster.regular(1, 1), local_replicas(1))
    assert "cannot be written" in offline.refused(line)


def test_with_no_scheduler_a_submission_is_plainly_not_made(
    offline: Shell, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_site(Path("site"), Cluster.regular(1, 1), local_replicas(3))
    for_site = Client.for_site
    monkeypatch.setattr(Client, "for_site", lambda folder: for_site(folder, within_s=0.2))
    result = offline.attempt("submit -- true")
    assert (result.code, result.out) == (69, "")
    assert "it changed nothing" in result.err


@pytest.mark.parametrize(
    ("text", "seconds"), [("90s", 90), ("1.5h", 5400), ("1d12h", 129_600), ("1-00:01:02", 86_462)]
)
def test_durations(text: str, seconds: float) -> None:
    assert duration_s(text) == seconds
