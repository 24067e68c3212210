"""`--after-save` runs after the save at every end, in place of traps, and is judged."""

import gzip
import os
import shutil
import subprocess
import sys
import time
from unittest.mock import MagicMock, Mock

import pytest
from psutil import process_iter

from hocket.agent.shim.after_save import AfterSave
from hocket.agent.shim.checkpoint_path import search_named_paths
from hocket.agent.shim.saves import Saves
from tests.agent.shim.ends import COPY, FULL_DISK, TRAIN, python, train
from tests.agent.shim.test_whole_saves import ARCHIVES, LOOP
from tests.agent.shim.test_wrappers import in_each_way
from tests.installed import needs
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually

COUNTED = f"echo >>runs; {COPY}"
FAILS = "echo copying; cp saves/weights no/such/folder; rm -r saves"


@in_each_way
def test_it_keeps_the_save_once_and_no_trap_runs(start, tmp_path, how):
    script = f"trap publish TERM EXIT; {train('time.sleep(0.2)')}; publish"
    job = start(script, after_save=COUNTED, checkpoint="kept")
    assert job.saves(how) and job.has("kept/weights")
    assert (tmp_path / "runs").read_text() == "\n"


@pytest.mark.parametrize("parks", [False, True])
def test_also_at_a_time_limit(start):
    end = start(f"{TRAIN}; publish", after_save=COPY, checkpoint="kept", time_limit_s=0.1).end()
    assert (end.save, end.checkpoint_changed, end.may_be_partial) == ("in_time", True, False)


def test_and_in_a_job_that_is_not_stoppable(start):
    job = start(f"trap publish EXIT; {TRAIN}", after_save=COPY, stoppable=False)
    assert not job.cancel().fault and job.has("kept/weights")


@pytest.mark.parametrize(
    ("code", "after_save", "ends_with"), [(0, ":", 0), (0, "false", 1), (7, ":", 7)]
)
def test_and_when_the_job_ends_by_itself(start, code, after_save, ends_with):
    script = f"mkdir saves; touch finish; PARKS=1 {TRAIN}; exit {code}"
    job = start(script, trainers=0, after_save=f"{COPY}; echo done; {after_save}")
    assert (job.end().code, job.has("kept"), job.log) == (ends_with, True, "done\n")


@pytest.mark.parametrize("parks", [True])
@pytest.mark.parametrize("how", ["stop", "finish"])
def test_it_has_the_job_s_variables_and_what_the_script_exports(start, tmp_path, how):
    keep = "echo $HOCKET_JOB $RANK $SCRATCH >seen"
    job = start(f"export SCRATCH=/scratch; cd .; {TRAIN} && publish", after_save=keep)
    eventually(lambda: job.status.objection == "")
    getattr(job, how)()
    assert (tmp_path / "seen").read_text() == f"{job.id} 0 /scratch\n"


def test_what_it_starts_in_the_background_is_awaited(start):
    job = start(TRAIN, after_save=f"(sleep 0.3; {COPY}) &", checkpoint="kept")
    assert job.saves() and job.has("kept/weights")


@pytest.mark.parametrize(
    ("command", "fault"),
    [
        (FAILS, "--after-save exited with 1: cp: "),
        ("rm -r $UNSET./saves", "UNSET"),
        ("kill -9 $$", "signal 9"),
        ("sleep 600", "did not end in time"),
    ],
)
def test_its_failure_fails_the_save(start, command, fault):
    end = (job := start(TRAIN, after_save=command, save_limit_s=3)).stop()
    assert end.save == "failed" and fault in end.fault and job.has("saves/weights")


@pytest.mark.parametrize(
    "copy",
    [
        "tar c saves missing | gzip >kept && rm -r saves",
        "(sleep 0.3; cp -r saves no/such/kept) &",
        "cp -r saves no/such/kept && sync; rm -r saves",
    ],
)
def test_so_does_a_copy_that_fails_in_a_pipe_or_in_the_background_or_a_list(start, copy):
    end = (job := start(TRAIN, after_save=copy)).stop()
    assert end.save == "failed" and "No such file" in job.log and job.has("saves/weights")


@pytest.mark.parametrize("end", ["kill $!", "kill -9 $!; false", "setsid -f sleep 600; kill $!"])
def test_it_awaits_neither_a_job_that_it_has_ended_nor_a_daemon(start, end):
    keep = f"(sleep {2 if '-9' in end else 600}; :) & {COPY}; sleep 0.2; {end} || :"
    assert start(TRAIN, after_save=keep, checkpoint="kept").saves()


@pytest.mark.parametrize("parks", [True])
def test_but_with_the_library_it_only_declines_the_stop(start, tmp_path):
    job = start(f"{TRAIN}; publish", after_save=f"test -e mended; {COPY}", checkpoint="kept")
    assert job.propose() == "--after-save exited with 1"
    (tmp_path / "mended").touch()
    assert job.saves() and job.has("kept/weights")


@pytest.mark.parametrize("stoppable", [False, True])
def test_a_cancelled_job_s_status_shows_its_failure(start, stoppable):
    job = start(TRAIN, after_save=FAILS, stoppable=stoppable)
    assert "--after-save exited with 1" in job.cancel().fault and "copying" in job.log


def test_it_copies_no_save_that_has_failed(start):
    job = start(train(f"Path('saves').mkdir(); {FULL_DISK}"), after_save=COPY)
    assert job.stop().save == "failed" and not job.has("kept")


@pytest.mark.parametrize(
    ("traps", "signal", "declines"),
    [
        ("trap : INT", "SIGINT", True),
        ("trap : TERM", "SIGUSR1", True),
        ("trap : ERR USR2", "SIGINT", False),
        ("trap : EXIT; trap - EXIT", "SIGTERM", False),
        ("trap '' TERM", "SIGTERM", False),
    ],
)
def test_without_it_a_job_with_a_trap_is_told_in_advance(start, traps, signal, declines):
    job = start(f"{traps}; {TRAIN}; publish", trainer="train.py", warning_signal=signal)
    told = "bash has a trap, which no stop runs; give --after-save in its place" * declines
    eventually(lambda: job.status.objection == told)
    assert job.propose() == told
    job.finish()


WAITS = """
import os, time
open("ready", "w")
while not os.path.exists("finish"):
    time.sleep(0.01)
"""
LEAVES_ON_TERM = """
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit({}))
open("ready", "w"), time.sleep(600)
"""


@pytest.mark.parametrize("stoppable", [False, True])
@pytest.mark.parametrize("fetch", ["touch ready; sleep 600", python(LEAVES_ON_TERM.format(143))])
def test_it_copies_nothing_before_a_trainer_has_begun(start, stoppable, fetch):
    job = start(f"mkdir saves; {fetch}; {TRAIN}", after_save=COPY, stoppable=stoppable)
    assert "no trainer had begun" in job.cancel().fault and not job.has("kept")


def test_a_trainer_with_no_handler_counts_once_it_is_named(start, tmp_path):
    (tmp_path / "plain.py").write_text(WAITS)
    script = f"mkdir saves; {sys.executable} plain.py; publish"
    job = start(script, after_save=COPY, stoppable=False, trainer="plain.py")
    assert not job.cancel().fault and job.has("kept")


@pytest.mark.parametrize("in_its_save", ["time.sleep(600)", FULL_DISK])
def test_nor_a_save_that_was_killed_or_failed_in_a_job_that_is_not_stoppable(start, in_its_save):
    script = f"mkdir saves; {train(in_its_save)}"
    job = start(script, after_save=COPY, stoppable=False, trainer="train.py", grace_s=2)
    assert "a save had failed" in job.cancel().fault and not job.has("kept")


def test_a_trainer_that_is_stuck_between_saves_leaves_time_to_copy_the_last(start):
    stuck = LOOP.replace('open("ready", "w")', 'stops.note_saved(), open("ready", "w"), input()')
    script = f"mkdir saves; mkfifo never; {python(stuck)} 0<>never"
    end = (job := start(script, after_save=COPY, save_limit_s=6)).force()
    assert end.save == "too_late" and job.has("kept")


def test_a_copy_of_an_old_checkpoint_is_no_evidence(start, tmp_path):
    (tmp_path / "saves").mkdir()
    (tmp_path / "saves/weights").touch()
    job = start(python(LEAVES_ON_TERM.format(0)), after_save=COPY, checkpoint="kept")
    end = job.stop()
    assert end.may_be_partial and "wrote nothing" in end.fault and job.has("kept/weights")


@pytest.mark.parametrize(
    "copy",
    ['cp -r "$FROM"/. kept', "mkdir kept; cp ${FROM}/w* kept", "(cd $FROM; cp -r . ../kept)"],
)
def test_but_a_new_file_under_a_path_that_it_names_is(start, copy):
    end = start(f"export FROM=saves; {TRAIN}", after_save=copy, checkpoint="kept").stop()
    assert (end.checkpoint_changed, end.may_be_partial, end.fault) == (True, False, "")


@pytest.mark.parametrize(
    "script",
    [python(ARCHIVES + LOOP), python(f"print(end='row', flush=True){LOOP}") + " | gzip >a.gz"],
    ids=["library", "filter"],
)
def test_archives_are_closed_before_the_last_copy(start, tmp_path, script):
    assert start(script, after_save="cp a.gz kept").saves()
    assert gzip.decompress((tmp_path / "kept").read_bytes()) == b"row"


@pytest.mark.parametrize("parks", [True])
def test_its_failure_declines_a_stop_beside_a_service_too(start):
    service = python(LEAVES_ON_TERM.format(0))
    job = start(f"{service} & {TRAIN}; publish", trainers=2, after_save="test -e finish")
    assert job.propose() == "--after-save exited with 1"
    job.finish()


def test_it_has_the_variables_of_a_command_that_is_no_trainer(start, tmp_path):
    job = start(f"export TO=kept; {python(WAITS)}; publish", after_save="touch $TO")
    assert "none of its processes" in job.propose()
    job.finish()
    assert job.has("kept")


@pytest.mark.parametrize("parks", [True])
def test_and_never_those_of_a_later_rank(start, tmp_path):
    script = f"RANK=1 LOCAL_RANK=1 {TRAIN}; publish"
    job = start(script, after_save="echo $RANK >seen")
    eventually(lambda: job.status.objection == "")
    job.finish()
    assert (tmp_path / "seen").read_text() == "0\n"


def test_a_job_that_has_finished_has_its_save_limit_past_its_time_limit(start):
    job = start("true", 0, after_save="sleep 5; touch kept", time_limit_s=3, grace_s=0)
    assert job.end().is_success and job.has("kept")


def test_the_last_copy_counts_as_a_save_and_so_is_no_hang():
    steps, saves = MagicMock(), Mock(state="whole")
    orders = {"after_save": COPY, "node_rank": 0, "grace_s": 0}
    after_save = AfterSave(orders, Mock(), steps, Mock(), saves)
    after_save._run_command = lambda _: steps.stop_orders.tell.assert_called_with(is_saving=True)
    assert after_save.run("finished") == (None, "")


@known_bug("a script that ends by itself runs its trap first")
def test_a_trap_in_a_function_does_not_tidy_the_save_away(start):
    job = start("tidy() { rm -r saves; }; trap tidy EXIT; mkdir saves", 0, after_save=COPY)
    job.end()
    with the_bug():
        assert job.has("kept")


@pytest.mark.parametrize(
    ("tidy", "kept"),
    [
        ("rm -r saves; mv latest saves", {"lock", "new"}),
        ("rm kept/lock", {"old"}),
        ("rm -r cache kept/lock", {"old"}),
    ],
)
def test_a_trap_removes_what_it_means_to_though_the_command_names_that(start, tidy, kept):
    files = "mkdir saves latest kept cache; touch saves/old latest/new kept/lock"
    script = f"tidy() {{ {tidy}; }}; trap tidy EXIT; {files}"
    job = start(script, 0, after_save="cp -r saves/. kept; rm -rf cache")
    assert job.end().is_success, job.log
    assert {it.name for it in job.folder.glob("kept/*")} == kept


def test_the_script_and_the_command_themselves_can_remove_it(start, tmp_path):
    (tmp_path / "keep.sh").write_text('trap "rm -r $1" EXIT; cp -r $1 kept')
    script = "mkdir saves; rm -r saves; ! rm missing && mkdir saves"
    job = start(script, 0, after_save="bash keep.sh saves")
    assert job.end().is_success and job.has("kept") and not job.has("saves"), job.log


HAS_SAVED = "mkdir saves; echo whole >saves/weights; sleep 0.1"


@needs("torch")
@pytest.mark.parametrize("handler", ["sys.exit(1)", "None"])
def test_a_monitor_that_fails_or_stays_is_no_failed_save(start, tmp_path, handler):
    (tmp_path / "plain.py").write_text(WAITS.replace('"ready"', '"ready too"'))
    monitor = python(LEAVES_ON_TERM.replace("sys.exit({})", handler))
    script = f"{HAS_SAVED}; {monitor} & {sys.executable} -c 'import torch, plain'"
    job = start(script, trainers=2, after_save=COPY, stoppable=False, grace_s=2)
    assert not job.cancel().fault and job.has("kept/weights")


@pytest.mark.parametrize(
    ("handler", "copy", "is_kept"),
    [
        ("None", COPY, True),
        ("open('saves/weights', 'w')", COPY, False),
        ("__import__('os').remove('saves/more')", COPY, False),
        ("None", "cp -r $(printf %ss save) kept", False),  # where it saves is not known
        ("open('saves/weights', 'w')", "sh copy.sh shared", False),  # which has a file too
        ("open('saves/weights', 'w')", "cp -r $(printf %ss save) shared kept", False),
    ],
)
def test_a_handler_s_error_spoils_no_save_that_it_is_seen_to_leave_alone(
    start, tmp_path, handler, copy, is_kept
):
    program = LEAVES_ON_TERM.replace("sys.exit({})", f"({handler}, sys.exit(1))")
    (tmp_path / "leaves.py").write_text(program)
    (tmp_path / "copy.sh").write_text(COPY)
    files = f"mkdir shared; touch shared/config; {HAS_SAVED}; touch saves/more"
    script = f"{files}; sleep 0.1; {sys.executable} leaves.py"
    job = start(script, after_save=copy, stoppable=False, trainer="leaves.py")
    assert ("a save had failed" not in job.cancel().fault) == job.has("kept") == is_kept


@pytest.mark.parametrize("word", ["$new/*", "${new}/*", "$EMPTY/*"])
def test_a_variable_with_no_value_does_not_lead_the_search_to_the_root(tmp_path, word):
    (find := tmp_path / "find").write_text(
        '#!/bin/sh\n[ "$1" != -L ] || echo "$2" | tee -a searched'
    )
    find.chmod(0o755)
    orders = {"after_save": f"{word};$FROM/$own;later", "output_files": {}}
    variables = {"PATH": f"{tmp_path}:{os.defpath}", "EMPTY": "", "FROM": "saves"}
    subprocess.run(search_named_paths(orders, 0), cwd=tmp_path, env=variables, check=True)
    assert (tmp_path / "searched").read_text() == "saves/\n"


@pytest.mark.skipif(not shutil.which("busybox"), reason="busybox")
@pytest.mark.parametrize(("age_s", "code"), [(60, 0), (-60, 1)])
def test_the_search_needs_only_busybox(tmp_path, age_s, code):
    for name in "find", "stat", "awk", "date", "grep":
        (tmp_path / name).symlink_to(shutil.which("busybox"))
    (tmp_path / "weights").touch()
    command = search_named_paths(
        {"after_save": "cp weights kept", "output_files": {}}, time.time() - age_s
    )
    ended = subprocess.run(command, cwd=tmp_path, env={"PATH": str(tmp_path)}, check=False)
    assert ended.returncode == code


FETCH = "mkdir -p saves; echo half >saves/weights; sh -c 'touch ready-to-end; exec sleep 600'"


@pytest.mark.parametrize("stoppable", [False, True])
def test_a_monitor_does_not_let_half_a_fetch_be_copied(start, stoppable):
    script = f"{python(LEAVES_ON_TERM.format(0))} & {FETCH.replace('exec', 'sleep 600 & exec')}"
    job = start(f"sleep 600 & {script}; publish", 2, after_save=COPY, stoppable=stoppable)
    assert "no trainer had begun" in job.cancel().fault and not job.has("kept")


def test_but_a_trainer_in_the_background_counts_by_its_answer(start):
    job = start(f"mkdir saves; {python(LEAVES_ON_TERM.format(0))} & wait", after_save=COPY)
    assert not job.cancel().fault and job.has("kept")


def as_a_rank(folder):
    """A sign of training. It leaves once a proposed stop has made the shim look at it."""
    (folder / "torchrun").write_text("import subprocess, sys; subprocess.run(sys.argv[1:])")
    handles = "import signal; signal.signal(15, print)"
    return f"{sys.executable} torchrun {python(handles + WAITS)}"


@pytest.mark.parametrize(
    ("script", "options", "is_kept"),
    [
        ("{rank}; " + FETCH, {}, False),
        (HAS_SAVED + "; {rank}; " + FETCH.partition("weights; ")[2], {}, True),
        (HAS_SAVED + "; {rank}; " + FETCH.partition("weights; ")[2], {"trainer": "a.py"}, False),
    ],
    ids=["a probe", "a trainer", "not the named one"],
)
def test_a_brief_sign_of_training_vouches_for_nothing_that_is_written_later(
    start, tmp_path, script, options, is_kept
):
    script = script.format(rank=as_a_rank(tmp_path)).replace("touch ready-to-end", ":; : >ready2")
    job = start(f"{script}; publish", after_save=COPY, **options)
    job.propose()
    job.order()
    (tmp_path / "finish").touch()
    job.await_trainers(2)
    eventually(lambda: has_a_sleeper(tmp_path))
    assert ("--trainer" not in job.cancel().fault) == job.has("kept") == is_kept


def test_but_it_does_for_what_its_program_wrote_after_the_last_survey():
    program, survey = MagicMock(role="unknown"), MagicMock(is_named=False, trainers=[])
    program.name, survey.members = "train.py", [program]
    program.process.started = time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK")
    survey.is_stated = survey.is_the_command = lambda _: False
    saves = Saves(Mock(last_saves=list), is_stoppable=False)
    assert saves.find_trainers(survey, "")
    saved_s = time.monotonic()
    saves.look_again()
    assert saves.is_watching
    program.process.is_alive.return_value, left_s = False, time.monotonic()
    saves.look_again()
    survey.members = [Mock(role="tool")]
    assert not saves.find_trainers(survey, "") and not saves.is_watching
    assert saved_s <= saves.in_doubt_since_s <= left_s


def has_a_sleeper(folder):
    return any(
        it.info == {"name": "sleep", "cwd": str(folder)} for it in process_iter(["name", "cwd"])
    )


@known_bug("the strict shell's rules would break sound scripts")
def test_an_error_within_a_script_fails_the_command(start, tmp_path):
    (tmp_path / "keep.sh").write_text("cp missing kept; echo done")
    end = start("true", 0, after_save="bash keep.sh").end()
    with the_bug():
        assert not end.is_success


@known_bug("a script's own trap on EXIT replaces the one that reports its variables")
def test_it_has_a_variable_that_a_script_with_a_trap_exports_last(start):
    job = start("trap : EXIT; export TO=kept", 0, after_save="touch ${TO-elsewhere}")
    assert job.end().is_success
    with the_bug():
        assert job.has("kept")


@needs("torch")
@known_bug("a fetch that has loaded PyTorch looks like a trainer")
def test_half_a_fetch_by_such_a_program_is_not_copied(start):
    fetch = python(f"import os, torch; os.mkdir('saves'){WAITS}")
    job = start(f"{fetch}; {TRAIN}", after_save=COPY, stoppable=False)
    job.cancel()
    with the_bug():
        assert not job.has("kept")
