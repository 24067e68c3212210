"""Submissions of scripts, and changes to several jobs, whose answers once misled."""

from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.cli.main import run
from hocket.cli.submit import make_spec
from hocket.client import Client, JobSpec, OutcomeUnknown, Unavailable
from hocket.slurm import main
from tests.slurm.test_scripts import output, printed, shell, submit
from tests.waiting import DEADLINE_S, eventually

pytestmark = pytest.mark.usefixtures("commands")


def test_a_script_that_would_be_misread_is_refused() -> None:
    Path("job").write_bytes(b"#!/bin/sh\n#SBATCH -N2\ntouch caf\xe9")
    for line in "hocket submit ./job", "sbatch job", "sbatch <job":
        done = shell(line)
        assert (done.returncode, "line 3 of the script is not UTF-8" in done.stderr) == (1, True)


@pytest.mark.parametrize(
    "line",
    [
        "/bin/bash job.sh",
        "-- bash -l -o pipefail job.sh",
        "env A=1 zsh job.sh",
        "timeout 1h ./job.sh",
        "--file job.toml",
        "--file other.toml ./job.sh",
        "--workdir inner bash own.sh",
    ],
)
def test_no_way_to_submit_ignores_the_lines(line: str, capsys: pytest.CaptureFixture[str]) -> None:
    Path("inner").mkdir()
    for script in Path("job.sh"), Path("inner/own.sh"):
        script.write_text("#!/bin/sh\n#SBATCH -N2\ntrue")
        script.chmod(0o755)
    Path("job.toml").write_text('command = ["./job.sh"]')
    Path("other.toml").write_text('command = ["true"]')
    assert run(["submit", "--hold", *line.split()]) == 1
    assert "would ignore the #SBATCH lines" in capsys.readouterr().err
    assert run(["submit", "--hold", "--process-per=server", *line.split()]) == 0


def test_a_script_that_is_resized_gets_every_node_that_its_tasks_need(client: Client) -> None:
    script = "\n#SBATCH -N1 --ntasks-per-node=4 --gpus-per-task=1\nsrun printenv SLURM_NODEID"
    assert sorted(output(client, submit(script, "-n 8 job.sh"))) == [*"00001111"]
    assert "--gpus-per-node" in shell("hocket submit -n 8-16 job.sh").stderr


def test_scontrol_requeues_an_array_s_running_elements(client: Client) -> None:
    array = submit("\n#SBATCH --gpus=1 --array=0-2%2 --requeue\nsleep 600")
    first, second, third = (f"{array}_{index}" for index in range(3))
    eventually(lambda: {client.status(it).state for it in (first, second)} == {"running"})
    printed(f"scontrol requeue {array}")
    for job in first, second:
        assert any("requeue" in event.what for event in client.status(job).history)
    assert client.status(third).attempt < 2


def test_nor_does_a_script_that_is_found_on_the_path() -> None:
    (script := Path("tools/sweep")).parent.mkdir()
    script.write_text("#!/bin/sh\n#SBATCH --array=0-3\ntrue")
    script.chmod(0o755)
    assert "would ignore" in shell("PATH=$PWD/tools:$PATH hocket submit --hold sweep").stderr


def test_a_script_s_key_can_be_sent_again_from_another_login() -> None:
    Path("job.sbatch").write_text("true")
    line = "hocket submit --hold --key logins job.sbatch"
    assert printed(f"SSH_TTY=/dev/pts/1 {line}") == printed(f"SSH_CONNECTION=2 {line}")
    other = shell(f"RATE=0.1 {line}")
    assert (other.returncode, "which differs" in other.stderr) == (1, True)
    assert shell(f"SSH_CONNECTION=2 {line} argument").returncode == 1


@pytest.mark.parametrize(
    ("name", "line"),
    [
        ("WINDOW", "WINDOW={} hocket submit"),
        ("TERM_WEIGHT", "TERM_WEIGHT={} hocket submit"),
        ("COLUMNS", "hocket submit -e COLUMNS={}"),
    ],
)
def test_a_setting_does_not_pass_for_a_variable_of_the_login(name: str, line: str) -> None:
    Path("job.sbatch").write_text("true")
    line = f"unset STY; {line} --hold --key {name} job.sbatch"
    printed(line.format(5))
    other = shell(line.format(10))
    assert (other.returncode, "which differs" in other.stderr) == (1, True)


def test_a_requeued_script_can_send_its_keys_again(client: Client) -> None:
    Path("inner.sbatch").write_text("true")
    job = submit("""
        #SBATCH -n1
        hocket submit --hold --key driven inner.sbatch >>made || exit
        [ $HOCKET_ATTEMPT = 2 ] || { scontrol requeue $SLURM_JOB_ID; sleep 600; }
        """)
    output(client, job)
    first, again = Path("made").read_text().split()
    assert first == again


@pytest.mark.parametrize("command", ["scancel", "hocket cancel"])
def test_a_job_that_is_gone_spares_no_other(client: Client, command: str) -> None:
    first, last = (client.submit(JobSpec(("true",), hold=True)).job for _ in range(2))
    done = shell(f"{command} {first} 999999 {last}")
    assert [client.status(job).state for job in (first, last)] == ["cancelled"] * 2
    assert (done.returncode, "999999" in done.stderr) == (75, True)
    assert shell(f"{command} 999998 999999").returncode == 1


def test_jobs_that_an_outage_left_alone_are_named(capsys: pytest.CaptureFixture[str]) -> None:
    jobs = [printed("hocket submit --hold -- true") for _ in range(3)]
    with patch.object(Client, "release", side_effect=[None, Unavailable("unavailable", "away")]):
        assert main.run("scontrol", ["release", ",".join(jobs)]) == 75
    assert "job {1}: away; not tried: {2}; done for {0}".format(*jobs) in capsys.readouterr().err


def test_a_shell_whose_submission_is_unknown_gives_its_key(
    capsys: pytest.CaptureFixture[str],
) -> None:
    with patch.object(Client, "submit", side_effect=OutcomeUnknown("no answer", "its-key")):
        assert run(["shell", "--no-terminal", "true"]) == 75
    assert "--key its-key" in capsys.readouterr().err


@pytest.mark.slow
def test_the_log_of_an_early_attempt_is_found(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        echo part $HOCKET_ATTEMPT
        [ $HOCKET_ATTEMPT = 6 ] || echo ! >$HOCKET_REQUEUE_FILE
        """)
    assert client.wait(job, DEADLINE_S).attempt == 6
    for attempt in 1, 2:
        assert printed(f"hocket logs {job} --attempt {attempt}") == f"part {attempt}"


def test_a_locale_that_is_not_utf_8_changes_no_bytes(client: Client) -> None:
    job = printed("LC_ALL=C PYTHONUTF8=0 hocket submit --hold touch größe")
    assert client.status(job).spec.command == ("touch", "größe")


LATIN_1_NAME = r"LC_ALL=C hocket submit --hold --name $(printf 'caf\351') true"


def test_a_byte_that_is_not_utf_8_is_shown_in_its_refusal() -> None:
    assert r"'caf\xe9' is not UTF-8" in shell(LATIN_1_NAME).stderr


def test_a_name_may_be_in_the_encoding_of_its_locale(client: Client) -> None:
    shell("localedef -i en_US -f ISO-8859-1 ./latin")
    done = shell(LATIN_1_NAME.replace("LC_ALL=C", "LOCPATH=$PWD LC_ALL=latin"))
    assert client.status(done.stdout.strip()).name == "café"


def test_a_quiet_sbatch_prints_only_a_number_that_was_asked_for() -> None:
    assert printed("sbatch --quiet --hold --wrap true") == ""
    assert printed("sbatch -Q --parsable --hold --wrap true").isdecimal()


def test_a_script_knows_when_it_began_and_will_be_ended(client: Client) -> None:
    job = submit("""
        #SBATCH -n1 --time=4:00:00
        echo $((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME))
        [ $SLURM_JOB_END_TIME = $(srun printenv SLURM_JOB_END_TIME) ]
        """)
    assert client.wait(job, DEADLINE_S).state == "succeeded"
    assert printed(f"hocket logs {job}") == "14400"


@pytest.mark.parametrize(("own", "inherited"), [("", ""), ("OMP_NUM_THREADS=3", "3")])
def test_a_job_passes_on_no_default_of_hockets(client: Client, own: str, inherited: str) -> None:
    inner = f"[ $RANK != 0 ] || {own} hocket submit printenv OMP_NUM_THREADS >inner"
    outer = printed(f"env -u OMP_NUM_THREADS hocket submit --accelerators 2 -- sh -c '{inner}'")
    assert client.wait(outer, DEADLINE_S).state == "succeeded"
    client.wait(job := Path("inner").read_text().strip(), DEADLINE_S)
    assert printed(f"hocket logs {job}") == inherited


def test_an_image_is_found_in_the_jobs_folder_whatever_its_name() -> None:
    shell("mkdir -p 'my projekt ä' && touch 'my projekt ä/toy.sif'")
    options = {"command": ["true"], "image": "toy.sif", "workdir": Path("my projekt ä")}
    assert make_spec(None, options).image == str(Path("my projekt ä/toy.sif").absolute())
