"""Real trainers that are ended under wrappers, and beside bystanders. None of those goes on."""

import shlex

import pytest

from tests.agent.shim.ends import LOUD, TRAIN, driver, python, relay, short, train, with_program

# Every pair of these three choices occurs.
in_each_way = pytest.mark.parametrize(
    ("how", "parks", "cgroups"),
    [
        ("stop", False, True),
        ("stop", True, False),
        ("cancel", False, False),
        ("cancel", True, True),
    ],
)
STAYS = python("import signal, time; signal.signal(15, print); open('up', 'w'); time.sleep(600)")
UNTIL_UP = "until [ -e up ]; do sleep 0.01; done"


def forked(child, parent):
    return python(f"""import multiprocessing as mp, sys, train
ours, train.pipe = mp.Pipe()
def work(): {child}
(child := mp.get_context("fork").Process(target=work)).start()
{parent}; open("published", "w")""")


@in_each_way
@pytest.mark.parametrize(
    "script",
    [
        f"{TRAIN} && publish",
        f"while :; do {TRAIN}; publish; done",
        f"exec > >(tee log); {LOUD} && publish",
        f"{{ {LOUD}; publish; }} 2>&1 | tee log",
        f"out=$({LOUD}); publish",
        f"trap '' TERM; {TRAIN}; publish",
        f"set -m; sleep 600 & {TRAIN}; publish",
        f"(trap '' TERM; sleep 600) & (timeout 600 {TRAIN} | cat); publish",
        f"{TRAIN} & tail --pid=$! -f /dev/null; publish",
        f"{TRAIN} & (while kill -0 $!; do :; done; publish) & wait",
        f"(while kill -0 $$; do :; done; publish) & exec {TRAIN}",
        driver(LOUD, "capture_output=True"),
        forked("train.main(); train.pipe.send('weights'); train.pipe.poll(0.3)", "ours.recv()"),
        with_program("busybox", shlex.join(["busybox", "sh", "-c", f"{TRAIN} && publish"])),
        with_program("make", f"printf 'all:\\n\\t{TRAIN}\\n\\t publish' >Makefile; make -s"),
    ],
    ids=short,
)
def test_no_wrapper_goes_on_and_none_spoils_the_save(start, script, how):
    assert start(script).saves(how)


@pytest.mark.parametrize(("parks", "cgroups"), [(False, True), (False, False), (True, True)])
@pytest.mark.parametrize(
    "script",
    [
        f"trap 'rm -f scratch' TERM; {TRAIN}; publish",
        f"trap 'exit 1' TERM; timeout 1h {TRAIN}; publish",
        f"trap '' TERM; {TRAIN}; publish",
        f"{LOUD} | tee log; publish",
        f"out=$({LOUD}); publish",
        driver(shlex.join(["timeout", "1h", "sh", "-c", f"{train('time.sleep(0.3)')}; publish"])),
    ],
    ids=short,
)
def test_nor_in_a_job_that_is_not_stoppable(start, script):
    assert start(script, stoppable=False).saves("cancel")


def test_a_trainer_under_timeout_is_warned_once(start):
    trainer = train("signal.signal(15, signal.SIG_DFL); time.sleep(0.3)")
    assert start(f"timeout 1h {trainer}", stoppable=False).saves("cancel")


@pytest.mark.parametrize("name", ["SIGINT", "SIGHUP", "SIGUSR1"])
def test_a_script_does_not_go_on_whatever_the_signal(start, name):
    assert start(f"{TRAIN} && publish", warning_signal=name).saves()


@in_each_way
@pytest.mark.parametrize(
    "script",
    [
        "TRAIN | tee log >/dev/null; publish",
        "TRAIN | (cat >log; publish)",
        "TRAIN | sh -c 'grep . >log; publish'",
        "TRAIN > >(cat >log; publish); publish",
        "exec > >(cat >log; publish); TRAIN; publish",
    ],
)
def test_a_filter_gets_all_of_the_trainers_output(start, tmp_path, script, how):
    assert start(script.replace("TRAIN", train("print('line\\n' * 20_000)"))).saves(how)
    assert (tmp_path / "log").read_text().count("line") == 20_000


def test_what_a_frozen_reader_would_have_got_is_in_the_log(start):
    script = start(f"out=$({train('print(6 * 7)')}); publish")
    assert script.saves("cancel") and script.log == "42\n"


@pytest.mark.parametrize("cgroups", [True])
@pytest.mark.parametrize(
    "command",
    [
        with_program("script", f"echo early; exec {LOUD}"),
        with_program("script", f"echo early; {driver(LOUD)}; publish"),
        with_program("script", f"echo early; trap 'seq 30000; exit' TERM; {LOUD}; publish"),
    ],
    ids=short,
)
def test_a_terminal_of_its_own_blocks_no_trainer_and_keeps_its_record(start, tmp_path, command):
    assert start(f"SHELL=/bin/bash script -qec {shlex.quote(command)} log; publish").saves("force")
    assert "\nearly" in (tmp_path / "log").read_text()


@pytest.mark.parametrize(
    "script",
    [
        f"exec {TRAIN} 1/0",
        f"{TRAIN} 1/0 2>&1 | tee /dev/null",
        f"{TRAIN} 1/0 || true",
        driver(f"{TRAIN} 1/0"),
        f"{TRAIN} 1/0 & {TRAIN}; wait",
    ],
    ids=short,
)
def test_no_wrapper_hides_a_trainer_that_crashes(start, script):
    end = start(script, trainers=script.count("train.py")).stop()
    assert (end.save, end.fault) == ("failed", "it exited with code 1")
    assert end.output.endswith("division by zero")


def test_a_wrapper_does_not_go_on_though_its_trainer_saved_nothing(start):
    assert not start(driver(train("sys.exit()"))).stop().checkpoint_changed


@pytest.mark.parametrize("parks", [True])
@pytest.mark.parametrize("how", ["stop", "cancel"])
@pytest.mark.parametrize(
    "script",
    [
        relay("open('published', 'w')"),
        python("import train; train.main(); open('published', 'w')"),
        forked(
            "sys.argv[1:] = ['pipe.send(1), pipe.recv()']; train.main()",
            "ours.send(ours.recv()); child.join()",
        ),
    ],
    ids=["a wrapper with a handler", "itself", "a wrapper that it needs"],
)
def test_with_the_library_nothing_follows_the_save(start, script, how):
    assert start(script).saves(how)


def test_a_named_trainer_may_pass_the_signal_on_and_finish_the_save_itself(start):
    script = start(relay("open('saves/index', 'w')"), trainer=shlex.split(TRAIN)[0].split("/")[-1])
    assert script.saves() and script.has("saves/index")


@pytest.mark.parametrize("options", [{"trainer": "pooled.py"}, {"stoppable": False}], ids=str)
@pytest.mark.parametrize("parks", [False, True])
def test_a_trainer_still_has_its_forked_workers_at_a_cancellation(start, tmp_path, options):
    (tmp_path / "pooled.py").write_text("""import multiprocessing, sys, train
train.pool, sys.argv[1:] = multiprocessing.get_context("fork").Pool(1), ["pool.apply(int)"]
train.main()""")
    assert start(TRAIN.replace("train.py", "pooled.py"), **options).saves("cancel")


def test_services_and_then_traps_wait_for_the_save(start):
    service = python("""import signal, sys, time
signal.signal(15, lambda *_: sys.exit("service ends")); open("up", "w"); time.sleep(600)""")
    trainer = train("time.sleep(0.3); print('saved')")
    script = start(f"trap 'echo tidied' EXIT; {service} & {UNTIL_UP}; {trainer}; publish")
    assert script.saves("force") and script.log.splitlines() == ["saved", "service ends", "tidied"]


def test_a_service_that_stays_does_not_spoil_the_save(start):
    assert start(f"{STAYS} & {UNTIL_UP}; {TRAIN}; publish", save_limit_s=6).saves()


@pytest.mark.parametrize("trainer", [None, "train.py"])
@pytest.mark.parametrize("handler", ["print", "lambda *_: exit(1)"])
def test_but_unless_the_trainer_is_named_it_may_have_been_another(start, handler, trainer):
    script = f"{STAYS.replace('print', handler)} & {UNTIL_UP}; {TRAIN}; publish"
    end = start(script, save_limit_s=6, trainer=trainer).force()
    assert (end.save, end.may_be_partial) == ("in_time", not trainer)
