import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

import hocket.gate
from hocket.gate.channel import CHANNEL_BYTES, sent_place, unpack_sent
from hocket.gate.tap_file import FILE_PREFIX, TapReader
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
