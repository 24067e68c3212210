"""A step that srun would refuse is seen at submission, and a sound script is never refused."""

import pytest

from hocket.model.errors import HocketError
from hocket.slurm.batch import job_fields
from tests.slurm.test_options import POOLS


def warnings_for(script):
    told = []
    job_fields(script, ["job"], {}, POOLS, told.append)
    return told


@pytest.mark.parametrize(
    ("script", "named"),
    [
        ("srun --container-save=$IMAGE train", "line 1 .*--container-save"),
        ("cd x || exit 1\nA=1 time srun -l \\\n --mpi pmi2 $CMD 2>&1 | tee log", "line 2 .*pmi2"),
        ("if a; then b; fi; f() { c; }\nsrun --multi-p $FILE", "--multi-prog"),
        ("case $1 in a) b;; (c) d;; esac # it's\nsrun --pty bash", "--pty"),
        ("cat <<-'E'\n\tit's\n\tE\nsrun -N1 a : -N1 b", "line 4 .*heterogeneous"),
        ('ip="$(srun --no-such hostname)"', "--no-such"),
        ("exec >log 2>&1\nexec srun -N2 train", "2 nodes, and the job has 1"),
        ("srun --gres=gpu:4 train $ARGS", "4 GPUs on a node"),
    ],
)
def test_a_step_that_is_sure_to_be_refused_refuses_the_script(script, named) -> None:
    with pytest.raises(HocketError, match=named):
        warnings_for(script)


@pytest.mark.parametrize(
    "script",
    [
        'if [ "$IMAGE" ]; then\n srun --pty a\nelse srun a; fi',
        "[ $DEBUG ] &&\n srun --pty a",
        "[ $DEBUG ] && echo | srun --pty a",
        "debug() {\n srun --pty a\n}",
        "function debug {\n srun --pty a\n}",
        "case $1 in\n debug) srun --pty a;;\nesac",
        "for each in $LIST; do srun --pty a; done",
        "srun a; exit\nsrun --pty a",
        "exec srun a\nsrun --pty a",
        "DEBUG=(srun --pty a)",
    ],
)
def test_one_that_may_never_run_gets_a_warning(script) -> None:
    [warning] = warnings_for(script)
    assert "--pty" in warning


@pytest.mark.parametrize(
    "script",
    [
        "# srun --pty a\ntrue # ; srun --pty a",
        'echo srun --pty a; echo \'a\nsrun --pty a\' "b\nsrun --pty \\" a"',
        "cat >other <<END\nsrun --pty a\nEND",
        "srun python train.py --pty --mpi=pmi2",
        "srun --mpi=$MPI -N $NODES -n$TASKS $OPTIONS --pty",
        "srun --mpi=pmi2 --mpi=none a",
        "srun --version",
        'srun() { shift; "$@"; }\nsrun --pty a',
        "#!/usr/bin/env python\nsrun --pty",
        pytest.param("srun " + "$(" * 5000, id="deep"),
    ],
)
def test_a_sound_script_passes_in_silence(script) -> None:
    assert warnings_for(script) == []
