from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Submit
from hocket.slurm.batch import KILL_WAIT_S
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver


@known_bug("the client now puts Slurm's grace in the spec")
def test_a_batch_script_s_key_can_be_sent_again_after_the_upgrade():
    site, script = Driver(), JobSpec(("job.sh",), batch=Batch("true\n"))
    site.submit(script, "nightly")
    assert not site.refusal(Submit("alice", "nightly", script))
    with the_bug():
        assert not site.refusal(Submit("alice", "nightly", replace(script, grace_s=KILL_WAIT_S)))
