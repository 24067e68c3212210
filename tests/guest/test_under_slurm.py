import json
import shlex
import sysconfig
from pathlib import Path

import pytest

from hocket.store.programs import find_programs
from tests.slurm.real_slurm import NEWEST

SCRIPT = Path(__file__).with_name("under_slurm.sh")
BEFORE_THE_END = """
sbatch --gpus-per-node=2 --time=30 --wrap 'srun hocket up' && await "up n1 up"
long=$(submit --time-limit 2h -- true)
hocket wait "$(submit --time-limit 1m -- true)"
hocket status "$long" --json >long
hocket why "$long" >why
scontrol update job=1 timelimit=180 && hocket wait "$long"
hocket down && await '[ -z "$(squeue -h)" ]'
"""
A_NODE_DIES = """
sbatch -N4 --no-kill --gpus-per-node=2 -o guest-%j.out --wrap 'srun --no-kill hocket up'
await "up n1 up n2 up n3 up n4 up"
hocket drain n1 && hocket drain n3 && hocket drain n4
moves=$(submit --restarts 1 -- sh -c "$trains" moves) && await "[ -s moves ]"
hocket undrain n3 && hocket undrain n4
stays=$(submit -- sh -c "$trains" stays) && await "[ -s stays ]"
scontrol update node=n2 state=down reason=dead
await '[ -e site/guest/terms/2.hosts ] && [ "$(wc -l <moves)" = 2 ]'
touch moves.go stays.go && await "hocket wait $moves && hocket wait $stays"
hocket down && await '[ -z "$(squeue -h)" ]'
"""
IN_A_CHAIN = """
cat >first.sh <<'END'
#!/bin/bash
[ -e once ] || { touch once; scontrol requeue $SLURM_JOB_ID; sleep 600; }
sbatch --parsable -N2 --gpus-per-node=2 -o guest-%j.out --wrap 'srun hocket up' >guest
END
is() { [ "$(squeue -h -j $1 -O State,RestartCnt | xargs)" = "$2" ]; }
hasten() { await "is $1 'PENDING 1'" && scontrol update job=$1 starttime=now+2; }
sbatch first.sh && hasten 1 && await '[ -s guest ]' && await "up n1 up n2 up"
job=$(submit --hold -- true)
scontrol requeue 2 && hasten 2 && await "is 2 'RUNNING 1'"
await "up n1 up n2 up && hocket release $job" && hocket wait "$job"
hocket status "$job" --json >job
hocket down && await '[ -z "$(squeue -h)" ]'
"""


def on_login_node(script, folder):
    if not all(map(Path.exists, NEWEST.packages)):
        pytest.skip("no Slurm: run `make test-tools`")
    path = shlex.quote(f"{sysconfig.get_path('scripts')}:{find_programs().etcd.parent}")
    NEWEST.on_login_node(f"PATH={path}:$PATH\n{script}", folder)


@pytest.mark.slow
def test_a_job_with_no_restarts_is_not_started_where_its_limit_outlasts_the_allocation(tmp_path):
    functions = SCRIPT.read_text().partition("\n\n")[0]
    on_login_node(f"{functions}{BEFORE_THE_END}", tmp_path)
    assert json.loads((tmp_path / "long").read_text())["state"] == "queued"
    assert "the end of the allocation real-1.0" in " ".join((tmp_path / "why").read_text().split())


@pytest.mark.slow
def test_a_node_that_slurm_takes_away_is_fenced_and_its_replica_moves(tmp_path):
    functions = SCRIPT.read_text().partition("\n\n")[0]
    on_login_node(f"{functions}{A_NODE_DIES}", tmp_path)
    hosts = json.loads((tmp_path / "site/guest/terms/2.hosts").read_text())
    assert hosts == ["n1", "n3", "n4"]
    assert [len((tmp_path / it).read_text()) for it in ("moves", "stays")] == [2, 1]


@pytest.mark.slow
def test_a_guest_that_a_requeued_job_submitted_goes_on_after_its_own_requeue(tmp_path):
    """Its first run inherits a SLURM_RESTART_COUNT of 1, which is also its second run's."""
    functions = SCRIPT.read_text().partition("\n\n")[0]
    on_login_node(f"{functions}{IN_A_CHAIN}", tmp_path)
    assert json.loads((tmp_path / "job").read_text())["state"] == "succeeded"


@pytest.mark.slow
def test_a_guest_fences_on_slurms_word_alone_and_keeps_its_queue(tmp_path):
    on_login_node(SCRIPT.read_text(), tmp_path)
    runs = {
        name: len((tmp_path / name).read_text()) for name in ("moves", "stays", "waits", "saves")
    }
    assert runs == {"moves": 2, "stays": 1, "waits": 1, "saves": 2}
    assert (tmp_path / "srun").read_text().endswith("/hocket\n")
    assert (tmp_path / "in-a-hook").read_text().endswith("/hocket\n")
    assert (tmp_path / "log-of-the-first").read_text() == "of stays\n"
    assert "only while an allocation runs" in (tmp_path / "with-none-left").read_text()
    assert not (tmp_path / "in-memory").read_text()
    left = (tmp_path / "processes").read_text()
    assert "slurmctld" in left
    assert not any(word in left for word in ("-m hocket", "hocket up", "/etcd ", "sleep 0.2"))
