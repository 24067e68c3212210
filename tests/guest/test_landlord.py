"""Only a whole answer is the landlord's word."""

import pytest

from hocket.guest import landlord
from hocket.guest.landlord import Step, has_ended, slurm_has_ended, with_true_restarts
from hocket.model.errors import HocketError

OWN, ASKED = Step("here", "9", "0", 0), Step("here", "5", "1", 0)
OWN_ROW = "9 RUNNING 0 9\n"


@pytest.fixture
def squeue(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))

    def answer(jobs, steps="", code=0, shown="JobId=5 JobState=RUNNING"):
        (tmp_path / "scontrol").write_text(f"#!/bin/sh\necho '{shown}'\n")
        (tmp_path / "scontrol").chmod(0o700)
        (tmp_path / "squeue").write_text(
            f'#!/bin/sh\n[ -z "$SQUEUE_PARTITION" ] || exit 9\n'
            f"case $* in *--steps*) printf '{steps}';; *) printf '{jobs}';; esac\nexit {code}\n"
        )
        (tmp_path / "squeue").chmod(0o700)

    return answer


@pytest.mark.parametrize(
    ("row", "steps", "is_over"),
    [
        ("", "", True),
        ("5 CANCELLED 0 5", "", True),
        ("5 TIMEOUT 0 5", "", True),
        ("5 PENDING 1 5", "", True),
        ("5 RESV_DEL_HOLD 1 5", "", True),
        ("5 SUSPENDED 1 5", "", True),
        ("5 RUNNING 1 5", "9.0\n5.1", True),
        ("5 RUNNING 0 5", "9.0\n5.batch\n5.10", True),
        ("5 RUNNING 0 5", "9.0\n5.1", False),
        ("5 RUNNING 0 4_7", "9.0\n4_7.1", False),
        ("5 COMPLETING 0 5", "9.0", False),
        ("5 COMPLETING 1 5", "9.0", False),
        ("5 SUSPENDED 0 5", "9.0", False),
        ("5 A_LATER_STATE 0 5", "9.0", False),
    ],
)
def test_slurms_word(squeue, monkeypatch, row, steps, is_over):
    monkeypatch.setenv("SQUEUE_PARTITION", "another")
    squeue(OWN_ROW + row, steps)
    assert slurm_has_ended(ASKED, OWN) is is_over


@pytest.mark.parametrize(
    "answer",
    [
        ("",),
        (OWN_ROW, "", 1),
        ("8 RUNNING 0 8",),
        (OWN_ROW + "5 RUNN",),
        (OWN_ROW + "5 RUNNING 0 5", ""),
        (OWN_ROW + "5 RUNNING 0 5", "9.0\n5.batch", 0, "JobId=5 StepMgrEnabled=Yes NumNodes=2"),
        (OWN_ROW + "5 RUNNING 0 5", "9.0\n5.batch", 0, ""),
    ],
)
def test_a_failed_or_partial_list_is_no_word(squeue, answer):
    squeue(*answer)
    with pytest.raises(HocketError):
        slurm_has_ended(ASKED, OWN)


@pytest.mark.parametrize(("inherited", "true"), [(1, 0), (0, 2), (1, 1)])
def test_a_run_is_named_by_slurms_own_count(squeue, inherited, true):
    squeue(f"9 RUNNING {true} 9")
    name = OWN._replace(restarts=inherited).name
    assert with_true_restarts(name) == OWN._replace(restarts=true).name


@pytest.mark.parametrize("answer", [("9 COMPLETING 1 9",), ("",), (OWN_ROW, "", 1)])
def test_a_run_takes_no_name_that_may_be_anothers(squeue, monkeypatch, answer):
    monkeypatch.setattr(landlord, "ANSWER_S", 0)
    squeue(*answer)
    with pytest.raises(HocketError, match="which run"):
        with_true_restarts(OWN.name)


def test_one_cluster_has_no_word_on_another(squeue):
    squeue(OWN_ROW)
    with pytest.raises(HocketError, match="cluster there"):
        slurm_has_ended(ASKED._replace(cluster="there"), OWN)


def test_hockets_own_squeue_is_not_asked(squeue, tmp_path):
    squeue(OWN_ROW)
    (tmp_path / "squeue").rename(tmp_path / "hocket")
    (tmp_path / "squeue").symlink_to("hocket")
    with pytest.raises(HocketError, match="not on the PATH"):
        slurm_has_ended(ASKED, OWN)


@pytest.mark.parametrize("step", [ASKED, Step("a-1.2", "77", "3", 12)])
def test_a_step_is_known_by_its_name(step):
    assert Step.named(step.name) == step


def test_any_command_can_be_the_landlord():
    command = ["sh", "-c", '[ "$0 $HOCKET_ALLOCATION" = "a me" ] && echo ended || echo running']
    assert has_ended(command, "a", "me")
    assert has_ended(command, landlord.stay_name("a", 2), landlord.stay_name("me", 3))
    assert not has_ended(command, "b", "me")


@pytest.mark.parametrize("script", ["", "echo ended; exit 1", "echo not ended", "if", "kill -9 $$"])
def test_a_broken_command_gives_no_word(script):
    with pytest.raises(HocketError, match="not known whether a has ended"):
        has_ended(["sh", "-c", script], "a", "me")


@pytest.mark.parametrize(("left", "end_s"), [("59:00", 1800.0), ("UNLIMITED", None)])
def test_its_own_lease(squeue, left, end_s):
    squeue(f"10 PENDING 1:00 N/A\n9 RUNNING {left} 1800 n[1-2]\n")
    assert landlord.lease_of_step(OWN.name, "n1") == (end_s, {"n1", "n2"})


@pytest.mark.parametrize("rest", ["", "RUNNING 1 1", "RUNNING 1 1 n[1-", "RUNNING 1 1 n2"])
def test_no_node_is_lost_by_a_list_without_the_asker(squeue, rest):
    squeue(f"9 {rest}")
    with pytest.raises(HocketError, match="did not show"):
        landlord.lease_of_step(OWN.name, "n1")
