import pytest

from hocket.model.batch import Batch
from hocket.model.errors import HocketError
from hocket.model.spec import JobSpec
from hocket.model.trap_notice import refuse_a_tidying_trap, trap_notice

TRAPS = "cd run; trap 'cp a b' EXIT\npython train.py"


@pytest.mark.parametrize(
    ("script", "options", "told"),
    [
        (TRAPS, {"stoppable": True}, "decline stops"),
        (TRAPS, {"stoppable": True, "after_save": "cp a b"}, "runs before --after-save"),
        (TRAPS, {"stoppable": True, "after_save": ":"}, ""),
        ("trap exit TERM; train", {"stoppable": True, "after_save": "cp a b"}, ""),
        (TRAPS, {"stoppable": True, "trainer": "job.sh"}, "goes on after a trap"),
        (f"#!/bin/sh\n{TRAPS}", {}, "Only bash"),
        (f"#!/bin/bash\n{TRAPS}", {}, ""),
        ("#!/bin/bash\n(trap 'cp a b' EXIT; train)", {}, "no trap of a subshell"),
        ("#!/bin/bash\ntrap '[ $? = 0 ] && cp a b' EXIT; train", {}, "sees a $? of 143"),
        ("srun train.py \\\n  --fast\npython publish.py", {}, "publishes even if srun"),
        ("torchrun train.py && hf upload run", {}, ""),
        ("set -ue\ntorchrun train.py; hf upload run", {}, ""),
        ("srun train.py; echo published; cp a b", {}, ""),
        ("# trap cleanup EXIT\ntrap '' TERM\ntrap - EXIT\nbootstrap 0", {"stoppable": True}, ""),
    ],
)
def test_a_submitter_is_told_what_becomes_of_a_trap(script, options, told):
    notice = trap_notice(JobSpec(("job.sh",), batch=Batch(script), **options))
    assert told in notice and bool(notice) == bool(told)


def with_a_copy(trap):
    script = f"#!/bin/bash\ntrap {trap}\ntrain"
    return JobSpec(("job.sh",), batch=Batch(script), after_save="cp -r $SCRATCH/. kept")


@pytest.mark.parametrize("trap", ["'rm -rf $SCRATCH' EXIT", '"rm -r a ${SCRATCH}/*; :" TERM 0'])
def test_a_trap_that_would_remove_the_save_before_its_copy_is_refused(trap):
    with pytest.raises(HocketError, match=r"would remove \$SCRATCH"):
        refuse_a_tidying_trap(with_a_copy(trap))


@pytest.mark.parametrize(
    "trap", ["'rm $SCRATCH/lock $SCRATCH2' EXIT", "'rm -r $SCRATCH' INT", "'cp a b; rm -r a' EXIT"]
)
def test_no_other_is(trap):
    assert refuse_a_tidying_trap(with_a_copy(trap)) is None


@pytest.mark.parametrize("quiet", ["2>/dev/null", "> /dev/null 2>&1", "&>>log"])
def test_a_redirection_names_nothing_that_is_removed(quiet):
    def with_trap(path):
        script = f"#!/bin/bash\ntrap 'rm -r {path} {quiet}' EXIT"
        return JobSpec(("job.sh",), batch=Batch(script), after_save=f"cp -r saves kept {quiet}")

    assert refuse_a_tidying_trap(with_trap("lock")) is None
    with pytest.raises(HocketError, match="would remove saves"):
        refuse_a_tidying_trap(with_trap("saves"))
