import shlex
import sysconfig
from pathlib import Path

import pytest

from hocket.store.programs import find_programs
from tests.slurm.real_slurm import NEWEST

SCRIPT = Path(__file__).with_name("under_slurm.sh")


@pytest.mark.slow
def test_a_guest_fences_on_slurms_word_alone_and_keeps_its_queue(tmp_path):
    if not all(map(Path.exists, NEWEST.packages)):
        pytest.skip("no Slurm: run `make test-tools`")
    path = shlex.quote(f"{sysconfig.get_path('scripts')}:{find_programs().etcd.parent}")
    NEWEST.on_login_node(f"PATH={path}:$PATH\n{SCRIPT.read_text()}", tmp_path)
    runs = {
        name: len((tmp_path / name).read_text()) for name in ("moves", "stays", "waits", "saves")
    }
    assert runs == {"moves": 2, "stays": 1, "waits": 1, "saves": 2}
    assert (tmp_path / "srun").read_text().endswith("/hocket\n")
    assert not (tmp_path / "in-memory").read_text()
    left = (tmp_path / "processes").read_text()
    assert "slurmctld" in left
    assert not any(word in left for word in ("-m hocket", "hocket up", "/etcd ", "sleep 0.2"))
