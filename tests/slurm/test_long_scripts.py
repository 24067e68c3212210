"""Batch scripts of 1 MiB, on a running cluster."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.client import Refused, caller
from hocket.model import api, routes
from hocket.model.batch import MOST_SCRIPT_BYTES, UNSHOWN_SCRIPT, Batch
from hocket.model.spec import JobSpec
from tests.slurm.test_scripts import output, printed, shell

HEAD = "#!/bin/bash\n#SBATCH -N2 --gpus-per-node=1\n"
TAIL = "\nsrun printenv SLURM_NODEID | sort\ncmp $0 job.sh && echo whole\n"


def write(size_bytes):
    """JSON escapes most of it."""
    room = size_bytes - len(HEAD + TAIL)
    padding = '# é\t"\x01\n' * (room // 8)
    Path("job.sh").write_text(HEAD + padding + "#" * (room % 8) + TAIL)
    assert Path("job.sh").stat().st_size == size_bytes


def test_the_longest_script_runs_whole_and_is_given_back_only_on_request(client, commands):
    write(MOST_SCRIPT_BYTES)
    job = printed("sbatch --parsable job.sh")
    assert output(client, job) == ["0", "1", "whole"]
    assert client.status(job).spec.batch.script == UNSHOWN_SCRIPT
    printed(f"scontrol write batch_script {job} copy=1 && cmp copy=1 job.sh")
    write(MOST_SCRIPT_BYTES + 1)
    assert "1,048,576 bytes at most" in shell("sbatch job.sh").stderr


def test_a_replica_lets_only_the_script_be_that_large(client, monkeypatch):
    monkeypatch.setattr(caller, "MAX_BODY_BYTES", 1 << 30)
    plain = JobSpec(("job.sh",), 1, process_per="job", batch=Batch("true"), hold=True)
    bulky = replace(plain, command=("job.sh", *["x" * 1000] * 140))
    with pytest.raises(Refused, match="beside a batch script"):
        client.call(routes.SUBMIT, api.Submission(client.new_key(), bulky))
    submission = api.Submission(client.new_key(), plain)
    monkeypatch.setattr(caller.msgspec, "to_builtins", with_script("é" * (MOST_SCRIPT_BYTES - 9)))
    with pytest.raises(Refused, match="1,048,576 bytes at most"):
        client.call(routes.SUBMIT, submission)


def with_script(script, to_builtins=caller.msgspec.to_builtins):
    """Passes the client's own check by."""

    def changed(given):
        if "spec" in (fields := to_builtins(given)):
            fields["spec"]["batch"]["script"] = script
        return fields

    return changed
