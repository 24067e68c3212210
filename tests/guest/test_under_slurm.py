import json
import shlex
import sysconfig
from pathlib import Path

import pytest

from hocket.store.programs import find_programs
from tests.known_bugs import known_bug, the_bug
from tests.slurm.real_slurm import NEWEST

SCRIPT = Path(__file__).with_name("under_slurm.sh")
BEFORE_THE_END = """
sbatch --gpus-per-node=2 --time=30 --wrap 'srun hocket up' && await "up n1 up"
long=$(submit --time-limit 2h -- true)
hocket wait "$(submit --time-limit 1m -- true)"
hocket status "$long" --json >long
hocket down && await '[ -z "$(squeue -h)" ]'
"""


def on_login_node(script, folder):
    if not all(map(Path.exists, NEWEST.packages)):
        pytest.skip("no Slurm: run `make test-tools`")
    path = shlex.quote(f"{sysconfig.get_path('scripts')}:{find_programs().etcd.parent}")
    NEWEST.on_login_node(f"PATH={path}:$PATH\n{script}", folder)


@pytest.mark.slow
@known_bug("a guest does not know when its allocation ends, and starts jobs that cannot finish")
def test_a_job_with_no_restarts_is_not_started_where_its_limit_outlasts_the_allocation(tmp_path):
    functions = SCRIPT.read_text().partition("\n\n")[0]
    on_login_node(f"{functions}{BEFORE_THE_END}", tmp_path)
    with the_bug():
        assert json.loads((tmp_path / "long").read_text())["state"] == "queued"


@pytest.mark.slow
def test_a_guest_fences_on_slurms_word_alone_and_keeps_its_queue(tmp_path):
    on_login_node(SCRIPT.read_text(), tmp_path)
    runs = {
        name: len((tmp_path / name).read_text()) for name in ("moves", "stays", "waits", "saves")
    }
    assert runs == {"moves": 2, "stays": 1, "waits": 1, "saves": 2}
    assert (tmp_path / "srun").read_text().endswith("/hocket\n")
    assert not (tmp_path / "in-memory").read_text()
    left = (tmp_path / "processes").read_text()
    assert "slurmctld" in left
    assert not any(word in left for word in ("-m hocket", "hocket up", "/etcd ", "sleep 0.2"))
