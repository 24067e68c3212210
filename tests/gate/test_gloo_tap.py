import os
import subprocess
import sys
import textwrap
from collections import Counter
from pathlib import Path

import pytest

import hocket.gate
from hocket.gate.channel import CHANNEL_BYTES, sent_place, unpack_sent
from hocket.gate.tap_file import FILE_PREFIX, TapReader
from tests.gate.ports import kept_port
from tests.installed import needs

SITE = Path(hocket.gate.__file__).with_name("gloo_site")
JOB = """
import os, sys
if sys.argv[2] == "reports":
    from hocket.gate.pytorch import report_traffic
    report_traffic()
import torch
from torch import distributed
rank = int(os.environ["RANK"])
distributed.init_process_group("gloo", f"file://{sys.argv[1]}", rank=rank, world_size=2)
assert sys.argv[2] == "reports" or not [name for name in sys.modules if name.startswith("hocket")]
ones, half = torch.ones(1000), torch.zeros(500)
distributed.all_reduce(ones)
distributed.reduce_scatter(half, list(ones.chunk(2)))
(distributed.recv if rank else distributed.send)(half, 1 - rank)
assert half.tolist() == [4.0] * 500
if sys.argv[2] == "reports":
    sys.modules["hocket.gate.sent_counter"].SentCounter.current.write()
distributed.barrier()
distributed.destroy_process_group()
"""


def tapped(folder, *paths):
    path = os.pathsep.join(map(str, [SITE, *paths]))
    return os.environ | {"HOCKET_TAP": str(folder), "HOCKET_TAP_FOR": "gloo", "PYTHONPATH": path}


def test_a_user_s_own_sitecustomize_still_runs_and_can_be_imported(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("print('mine'); own = 7")
    script = "import sitecustomize, sys; print(sitecustomize.own, 'gloo_site' in str(sys.path))"
    output = subprocess.check_output([sys.executable, "-c", script], env=tapped(tmp_path, tmp_path))
    assert output == b"mine\n7 False\n"


def test_a_torch_that_cannot_be_tapped_is_still_imported(tmp_path):
    (tmp_path / "torch.py").write_text("version = 1")
    command = [sys.executable, "-c", "import torch; print(torch.version)"]
    done = subprocess.run(command, env=tapped(tmp_path, tmp_path), capture_output=True, check=True)
    assert done.stdout == b"1\n" and b"not tapped" in done.stderr


@needs("torch")
@pytest.mark.parametrize("job", ["plain", "reports"])
def test_each_transfer_is_recorded_once_beside_the_job_s_own_report(tmp_path, job):
    processes = []
    for rank in "01":
        (gate := tmp_path / f"gate{rank}").write_bytes(bytes(CHANNEL_BYTES))
        place = {"HOCKET_SERVERS": "0,1", "HOCKET_SERVER": rank, "HOCKET_GATE": str(gate)}
        variables = tapped(tmp_path) | place | {"RANK": rank, "GLOO_SOCKET_IFNAME": "lo"}
        command = [sys.executable, "-c", JOB, str(tmp_path / "store"), job]
        processes.append(subprocess.Popen(command, env=variables, stderr=subprocess.PIPE))
    for process in processes:
        errors = process.communicate()[1].decode()
        assert process.returncode == 0 and "hocket" not in errors and "kernel" not in errors, errors
    sent, names = Counter(), set()
    for path in tmp_path.glob(f"{FILE_PREFIX}*"):
        with TapReader(path, os.getuid()) as reader:
            for it in reader.new_transfers():
                sent[it.rank, it.peer] += it.sent_bytes
                names.add(it.communicator)
    assert (sent, len(names)) == ({(0, 1): 10_000, (1, 0): 8000}, 1)
    if job == "reports":
        assert unpack_sent((tmp_path / "gate0").read_bytes()[sent_place(0)]).all_bytes == 10_000


PRELUDE = """
import gc, os, signal, sys, time, weakref
import torch
from torch import distributed
from torch.distributed import distributed_c10d
rank, folder = int(os.environ["RANK"]), os.environ["HOCKET_TAP"]
def wait_for(name):
    while not os.path.exists(f"{folder}/{name}"):
        time.sleep(0.01)
def train(name):
    distributed.init_process_group("gloo", f"file://{folder}/{name}", rank=rank, world_size=2)
    distributed.all_reduce(torch.ones(1000))
    world = weakref.ref(distributed.group.WORLD)
    distributed.barrier()
    distributed.destroy_process_group()
    gc.collect()
    return world()
"""


def run_pair(folder, script):
    """Two ranks, as if on two servers."""
    job = tapped(folder) | {"HOCKET_SERVERS": "0,1", "GLOO_SOCKET_IFNAME": "lo"}
    command = [sys.executable, "-c", PRELUDE + textwrap.dedent(script)]
    with kept_port() as port:
        job |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": port, "WORLD_SIZE": "2"}
        places = [{"RANK": it, "HOCKET_SERVER": it} for it in "01"]
        ranks = [subprocess.Popen(command, env=job | place) for place in places]
        try:
            for each in ranks:
                assert each.wait(120) == 0
        finally:
            for each in ranks:
                each.kill()


@needs("torch")
def test_a_destroyed_group_is_gone_so_that_the_next_training_can_meet(tmp_path):
    run_pair(tmp_path, "assert train('first') is None")


@needs("torch")
@pytest.mark.parametrize("ending", ["main()", "kept = main()"])
def test_a_rank_may_end_with_a_collective_that_it_never_awaited(tmp_path, ending):
    script = f"""
        def main():
            global work  # or gloo's thread may free it, and PyTorch hangs even with no tap
            distributed.init_process_group("gloo")
            model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
            model(torch.ones(2)).sum().backward()
            if not rank:
                wait_for("leaving")
                time.sleep(3)  # the later it is, the further the other has got with its exit
            else:
                time.sleep(2)  # likewise for the collective of `backward`
            work = distributed.reduce(total := torch.ones(1), 0, async_op=True)
            open(f"{{folder}}/leaving", "w").close() if rank else work.wait()
            assert rank or total == 2
            distributed.destroy_process_group()
            return model
        {ending}
    """
    run_pair(tmp_path, script)


@needs("torch")
def test_a_late_rank_does_not_wait_for_a_store_whose_host_has_finished(tmp_path):
    script = """
        connect = distributed_c10d._new_process_group_helper
        def connect_and_be_late(*arguments, **options):
            made = connect(*arguments, **options)
            if rank:
                wait_for("finished")
            return made
        distributed_c10d._new_process_group_helper = connect_and_be_late
        distributed.init_process_group("gloo")
        assert distributed_c10d._get_default_store().timeout.total_seconds() == 1800
        distributed.destroy_process_group()
        open(f"{folder}/finished", "w").close()
    """
    run_pair(tmp_path, script)


@needs("torch")
def test_what_a_signal_handler_raises_in_a_wait_or_a_hold_reaches_the_job(tmp_path):
    script = """
        import threading
        from pathlib import Path
        from hocket.gate.tap_file import Order, TapReader
        def interrupt(*_):
            raise RuntimeError("preempted")
        def signal_once_in(function):
            while sys._current_frames()[threading.main_thread().ident].f_code.co_name != function:
                time.sleep(0.01)
            time.sleep(0.1)
            os.kill(os.getpid(), signal.SIGALRM)
            Path(folder, "signalled").touch()
        def is_interrupted(function):
            threading.Thread(target=signal_once_in, args=[function], daemon=True).start()
            try:
                distributed.all_reduce(torch.ones(9))
            except RuntimeError as error:
                return "preempted" in str(error)
        signal.signal(signal.SIGALRM, interrupt)
        distributed.init_process_group("gloo")
        distributed.all_reduce(torch.ones(9))
        if rank:
            wait_for("signalled")
            distributed.all_reduce(torch.ones(9))
        else:
            assert is_interrupted("_when_done"), "in a wait"
            taps = [TapReader(it, os.getuid()) for it in Path(folder).glob("hocket-tap-*")]
            tap = next(it for it in taps if it.pid == os.getpid())
            tap.give(Order(tap.new_transfers()[0].key, 0, ((0, 2**62),)))
            assert is_interrupted("hold"), "in a hold"
        distributed.barrier()
        distributed.destroy_process_group()
    """
    run_pair(tmp_path, script)


@needs("torch")
def test_an_error_in_other_code_that_only_the_tap_calls_does_not_reach_the_job(tmp_path):
    script = """
        def fail(*_):
            raise ImportError("a library that only the compiler needs")
        torch.compiler.disable = fail
        train("first")
    """
    run_pair(tmp_path, script)


@needs("torch")
def test_trainings_in_forked_children_are_each_recorded(tmp_path):
    script = """
        import multiprocessing
        train("parent")
        for name in "first", "second":
            child = multiprocessing.get_context("fork").Process(target=train, args=[name])
            child.start()
            child.join()
            assert child.exitcode == 0
    """
    run_pair(tmp_path, script)
    transfers = []
    for path in tmp_path.glob(f"{FILE_PREFIX}*"):
        with TapReader(path, os.getuid()) as reader:
            transfers += reader.new_transfers()
    assert len(transfers) == 6


@needs("torch")
@pytest.mark.parametrize(
    ("wait", "named"),
    [("recv(ones, 1)", [1]), ("barrier()", [1]), ("send(ones, 1)", [1]), ("recv(ones)", [])],
)
def test_only_the_rank_for_which_another_waits_is_named(tmp_path, wait, named):
    script = f"""
        import threading
        from hocket.agent.shim.absent_ranks import AbsentRanks
        from hocket.gate.tap_file import TapReader
        from pathlib import Path
        distributed.init_process_group("gloo")
        distributed.all_reduce(ones := torch.ones(4))
        for sender in 0, 1:
            (distributed.send if rank == sender else distributed.recv)(ones, 1 - rank)
        if rank:
            Path(folder, "idle").touch()
            wait_for("done")
            os._exit(0)
        wait_for("idle")
        readers = [TapReader(it, os.getuid()) for it in Path(folder).glob("{FILE_PREFIX}*")]
        own, other = sorted(readers, key=lambda it: it.pid != os.getpid())
        before = own.communicators()
        threading.Thread(target=lambda: distributed.{wait}, daemon=True).start()
        while own.communicators() == before:
            time.sleep(0.01)
        shims = AbsentRanks("one"), AbsentRanks("other")
        for shim, reader in [*zip(shims, (own, other))] * 2:
            shim.look(1, 0.1, {{0: reader.communicators()}})
            shim.compare(lambda lists, _: [(lists, shims[0].hear(lists))])
        Path(folder, "judged").write_text(str([at for at, it in enumerate(shims) if it.warning]))
        Path(folder, "done").touch()
        os._exit(0)
    """
    run_pair(tmp_path, script)
    assert (tmp_path / "judged").read_text() == str(named)
