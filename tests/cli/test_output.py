"""Where a job's output goes, and what is shown of it when the job fails."""

from pathlib import Path

import pytest

from tests.cli.shell import Shell


def test_each_process_has_its_own_log(hocket: Shell) -> None:
    job = hocket.run("submit -n 16 -- sh -c 'printf I; sleep 0.2; echo \" am $RANK\" >&2'")
    hocket.run(f"wait {job}")
    for options in "", "--follow", "--tail 1":
        assert hocket.run(f"logs {job} --rank 11 {options}") == "I am 11"
    assert hocket.run(f"logs {job} --node-rank 1").count(" am ") == 8
    assert "has ranks 0 to 15" in hocket.refused(f"logs {job} --rank 16")
    assert "not both" in hocket.refused(f"logs {job} --rank 1 --node-rank 1")

    job = hocket.script("-n 16", "echo $RANK")
    hocket.run(f"wait {job}")
    assert hocket.run(f"logs {job} --rank 1") == "1"


def test_a_failure_shows_the_process_that_failed_first_and_not_its_peers(hocket: Shell) -> None:
    """Rank 12 lingers, so the other server's crash is reported before rank 11's."""
    Path("job.sh").write_text("""
        case $RANK in
            11) until [ -e ready ]; do sleep 0.05; done; seq 100; echo bad batch; exit 7 ;;
            12) trap 'touch broken' TERM; touch ready; while :; do sleep 0.05; done ;;
            3) until [ -e broken ]; do sleep 0.05; done; echo connection reset; exit 1 ;;
            *) echo fine; exec sleep 600 ;;
        esac""")
    followed = hocket.attempt("submit -f -n 16 --grace 3s -- sh job.sh")
    job = hocket.json("jobs --all")[0]["job"]
    for code, _, err in followed, hocket.attempt(f"wait {job}"):
        *_, before, last, verdict = err.splitlines()
        assert (code, before, last) == (7, "100", "bad batch")
        assert "RANK 11 exited with 7" in verdict
        assert "fine" not in err and "\n50\n" not in err


def test_output_is_copied_to_the_files_that_the_job_names(hocket: Shell) -> None:
    options = "-n 16 --name a --grace 0s -o logs/%x-%j/%2t.out --error %n-%u.err"
    job = hocket.run(f"submit {options} -- sh -c 'seq 30000; echo $RANK >&2'")
    hocket.run(f"wait {job}")
    numbers = "".join(f"{n + 1}\n" for n in range(30_000))
    assert all(Path(f"logs/a-{job}/{n:02}.out").read_text() == numbers for n in range(16))
    assert sorted(map(int, Path("1-admin.err").read_text().split())) == [*range(8, 16)]
    assert len(hocket.run(f"logs {job} --rank 9")) == len(numbers) + 1


def test_what_a_job_says_as_it_is_stopped_is_added_to_its_file(hocket: Shell) -> None:
    Path("out").write_text("earlier\n")
    script = "trap 'sleep 0.3; echo bye >&2; exit' TERM; sleep 600 & wait"
    hocket.attempt(f"wait {hocket.script('-o out -t 2s', script)}")
    assert Path("out").read_text() == "earlier\nbye\n"


def test_a_file_that_cannot_be_opened_fails_the_job_before_it_runs(hocket: Shell) -> None:
    Path("taken").mkdir()
    code, _, err = hocket.attempt(f"wait {hocket.script('-o taken', 'touch ran')}")
    assert code and f"cannot write to '{Path.cwd()}/taken': Is a directory" in err
    assert not Path("ran").exists()


@pytest.mark.parametrize("pattern", ["%q.out", "100%"])
def test_an_unknown_field_is_refused(offline: Shell, pattern: str) -> None:
    assert "means nothing" in offline.refused(f"submit -o {pattern} -- true")
