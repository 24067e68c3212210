"""The compiled tap, under the sanitizers, with calls that NCCL has made or might make."""

import os
import random
import subprocess
from collections import Counter
from contextlib import ExitStack

import pytest

from hocket.gate import tap_file
from hocket.gate.nccl.library import LIBRARY, compile_tap
from hocket.gate.tap_file import Order, TapReader
from hocket.gate.tap_writer import now_us
from tests.gate.nccl import programs
from tests.known_bugs import known_bug, the_bug

pytestmark = pytest.mark.xdist_group("compiled tap")

DATA_POSTED, DATA_READY = 9, 20
HOUR_US = 3_600_000_000


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    folder = tmp_path_factory.mktemp("built")
    assert not compile_tap(folder / LIBRARY.name, [*programs.SANITIZERS, "-Wall", "-Werror"])
    programs.replayer(folder, *programs.SANITIZERS)
    return folder


class Nccl:
    """A process that makes the calls that it is told to."""

    def __init__(self, built, folder, more=(), **settings):
        variables = programs.variables(folder, built / LIBRARY.name, **settings) | dict(more)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen([built / "replay"], env=variables, text=True, **pipes)
        self._folder, self._lines = folder, 0

    def call(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        self._lines += 1
        return self._lines

    def name(self):
        """The profiler's. It comes once all earlier calls have returned."""
        self.call("say")
        return self.process.stdout.readline().strip()

    def join(self, name=5, servers=2, rank=0):
        return self.call("init", name, servers, 2, rank)

    def all_reduce(self, context, count=1000, channels=1):
        task = self.call("collective", context, 0, count, 0, "AllReduce")
        transfers = [self.call("op", context, task, 1, 1) for _ in range(channels)]
        for transfer in transfers:
            step = self.call("other", context, transfer, 16)
            self.call("state", step, DATA_READY, 0)
            self.call("state", step, DATA_POSTED, 4 * count)
        for transfer in transfers:
            self.call("stop", transfer)

    def reader(self):
        self.name()
        (path,) = self._folder.iterdir()
        return TapReader(path, os.getuid())

    def end(self, text=None):
        self.process.communicate(text)
        return self.process.returncode


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "tap").mkdir()
    return tmp_path / "tap"


@pytest.fixture
def start(built, folder):
    with ExitStack() as stack:

        def start(**settings):
            nccl = Nccl(built, folder, **settings)
            stack.enter_context(nccl.process)
            stack.callback(nccl.process.kill)
            return nccl

        yield start


def posted_bytes(calls):
    """By peer, straight from the recording."""
    lines, sent = [None, *map(str.split, calls.splitlines())], Counter()
    for words in lines[1:]:
        if words[0] == "state" and int(words[2]) == DATA_POSTED:
            transfer = lines[int(lines[int(words[1])][2])]
            sent[int(transfer[4])] += int(words[3])
    return sent


@pytest.mark.parametrize("version", ["2.28.3", "2.32.7"])
def test_recorded_calls_give_every_byte_to_its_peer(start, folder, version):
    calls, seen = programs.recording(version), Counter()
    assert start().end(calls) == 0
    with TapReader(next(folder.iterdir()), os.getuid()) as reader:
        for each in reader.new_transfers():
            assert each.done_us >= each.ready_us > 0 or not each.sent_bytes
            seen[each.peer] += each.sent_bytes
        assert +seen == posted_bytes(calls) and len(+seen) == 3
        assert sorted(each.ranks for each in reader.communicators()) == [2, 4]
        assert reader.library == "2.28.9" and reader.has_ended()


@pytest.mark.parametrize("seed", range(3))
def test_stale_and_foreign_handles_crash_nothing(start, seed):
    """With PXN a proxy is given those of other processes."""
    draws, lines = random.Random(seed), programs.recording("2.32.7").splitlines()
    for number, words in enumerate(map(str.split, lines)):
        if words[0] != "init" and draws.random() < 0.2:
            place = draws.choice([1, 2]) if words[0] in ("op", "other") else 1
            words[place] = str(draws.choice([draws.randint(0, number), -draws.getrandbits(63)]))
            lines[number] = " ".join(words)
    assert start().end("\n".join(lines) + "\n") == 0


def test_the_channels_of_a_collective_share_a_record(start):
    nccl = start()
    nccl.all_reduce(nccl.join(), channels=32)
    with nccl.reader() as reader:
        assert [(it.number, it.sent_bytes) for it in reader.new_transfers()] == [(1, 32 * 4000)]
        assert [it.issued for it in reader.communicators()] == [1] and not reader.has_ended()


@known_bug("it lists only collectives, so a stage that waits in a receive looks merely behind")
def test_a_receive_that_has_begun_shows_the_shim_that_its_rank_waits(start):
    nccl = start()
    nccl.all_reduce(context := nccl.join())
    with nccl.reader() as reader:
        before = reader.communicators()
        nccl.call("p2p", context, 0, 1000, 1, "Recv")
        nccl.name()
        with the_bug():
            assert reader.communicators() != before


def test_a_job_never_waits_for_a_shim_that_reads_nothing(start):
    nccl = start()
    context = nccl.join()
    for _ in range(tap_file.RECORDS + 10):
        nccl.all_reduce(context)
    with nccl.reader() as reader:
        assert reader.new_transfers()[-1].number == tap_file.RECORDS + 10 and reader.lost


def test_communicators_may_come_and_go_for_ever(start):
    nccl = start()
    for name in range(3 * tap_file.COMMUNICATORS):
        nccl.call("finalize", nccl.join(2 * name))
    nccl.all_reduce(nccl.join(2**20))
    with nccl.reader() as reader:
        assert len(reader.new_transfers()) == 1
        assert [it.issued for it in reader.communicators() if it.is_open] == [1]


@pytest.fixture
def marked(start):
    """A process whose tap has seen one collective, and that collective's key."""
    nccl = start()
    nccl.all_reduce(context := nccl.join())
    with nccl.reader() as reader:
        yield nccl, context, reader, reader.new_transfers()[0].key


def test_the_marker_is_held_to_the_end_of_its_window(marked):
    nccl, context, reader, key = marked
    reader.give(Order(key, HOUR_US, ((0, until_us := now_us() + 2_000_000),)))
    nccl.all_reduce(context, count=7)
    nccl.all_reduce(context)
    nccl.name()
    reader.give(Order(key, HOUR_US, ((0, now_us() + HOUR_US),)))
    nccl.all_reduce(context)  # it follows no silence
    nccl.name()
    other, marker, next_bucket = reader.new_transfers()
    assert marker.ready_us + marker.held_us >= until_us
    assert other.held_us == next_bucket.held_us == 0


def test_an_order_that_has_run_out_holds_nothing(marked):
    nccl, context, reader, key = marked
    reader.give(Order(key, 0, ((0, now_us()),)))
    nccl.all_reduce(context)
    nccl.name()
    assert [each.held_us for each in reader.new_transfers()] == [0]


@pytest.mark.parametrize("is_withdrawn", [True, False])
def test_a_hold_ends_when_it_is_withdrawn_and_else_at_its_bound(marked, is_withdrawn):
    nccl, context, reader, key = marked
    reader.give(Order(key, 0, ((0, now_us() + HOUR_US),)))
    nccl.all_reduce(context)
    if is_withdrawn:
        reader.give(Order(key))
    nccl.name()
    (marker,) = reader.new_transfers()
    assert (marker.held_us < 0.99 * tap_file.MOST_HOLD_US) == is_withdrawn


@pytest.mark.parametrize(
    ("settings", "servers", "is_tapped"),
    [
        ({"proved": "gloo 2.28.9"}, 2, True),
        ({"proved": "2.28.9"}, 1, False),
        ({"proved": "2.28.90 12.28.9 gloo"}, 2, False),
        ({"version": 22707}, 2, False),
        ({"proved": ""}, 2, False),
        ({"more": {"HOCKET_TAP": "/no/such/folder"}}, 2, False),
    ],
)
def test_only_a_proved_version_is_tapped(start, folder, settings, servers, is_tapped):
    nccl = start(**settings)
    nccl.all_reduce(nccl.join(servers=servers))
    assert nccl.end() == 0 and any(folder.iterdir()) == is_tapped


@pytest.mark.parametrize("interface", ["ncclProfiler_v4", "ncclProfiler_v5"])
def test_a_profiler_later_in_the_path_is_loaded_instead(start, built, tmp_path, interface):
    programs.recorder(tmp_path / LIBRARY.name, f"-DncclProfiler_v4={interface}")
    assert start(more={"LD_LIBRARY_PATH": f"{built}:{tmp_path}"}).name() == "recorder"


def test_a_profiler_in_the_loader_s_cache_is_loaded_instead(built, tmp_path):
    programs.recorder(tmp_path / LIBRARY.name)
    script = (
        '/sbin/ldconfig -X -C "$0/cache" "$0" && mount --bind "$0/cache" /etc/ld.so.cache && "$1"'
    )
    command = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        script,
        tmp_path,
        built / "replay",
    ]
    variables = programs.variables(tmp_path, built / LIBRARY.name)
    assert subprocess.check_output(command, input=b"say\n", env=variables) == b"recorder\n"


@pytest.mark.parametrize(
    ("version", "name"), [(22703, "Hocket"), (22809, "recorder"), (23207, "Hocket")]
)
def test_a_network_plugin_s_profiler_gets_what_nccl_would_give_it(start, tmp_path, version, name):
    programs.recorder(plugin := tmp_path / "libnccl-net.so")
    more = {"LD_PRELOAD": str(plugin), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    assert start(version=version, more=more).name() == name


def test_the_installed_library_asks_for_no_version_of_glibc(start, built, tmp_path):
    assert not compile_tap(library := tmp_path / LIBRARY.name)
    assert b"GLIBC_" not in library.read_bytes()
    assert start(more={"LD_LIBRARY_PATH": f"{tmp_path}:{built}"}).name() == "Hocket"


def test_without_a_compiler_it_says_why(tmp_path, monkeypatch):
    monkeypatch.setenv("CC", "no-such-compiler")
    assert "no-such-compiler" in compile_tap(tmp_path / LIBRARY.name)
    assert not any(tmp_path.iterdir())
