from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Submit
from hocket.slurm.batch import KILL_WAIT_S
from tests.scheduler.core.driver import Driver


def test_a_batch_script_s_key_can_be_sent_again_after_the_upgrade():
    site, script = Driver(), JobSpec(("job.sh",), batch=Batch("true\n"))
    site.submit(script, "nightly")
    assert not site.refusal(Submit("alice", "nightly", script))
    assert not site.refusal(Submit("alice", "nightly", replace(script, grace_s=KILL_WAIT_S)))
    assert site.refusal(Submit("alice", "nightly", replace(script, grace_s=20.0)))


def test_any_other_job_with_that_grace_differs():
    site, plain = Driver(), JobSpec(("true",))
    site.submit(plain, "nightly")
    assert site.refusal(Submit("alice", "nightly", replace(plain, grace_s=KILL_WAIT_S)))
