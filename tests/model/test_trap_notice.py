import pytest

from hocket.model.batch import Batch
from hocket.model.spec import JobSpec
from hocket.model.trap_notice import trap_notice

TRAPS = "cd run; trap 'cp a b' EXIT\npython train.py"


@pytest.mark.parametrize(
    ("script", "options", "told"),
    [
        (TRAPS, {"stoppable": True}, "decline stops"),
        (TRAPS, {"stoppable": True, "after_save": "cp a b"}, ""),
        (TRAPS, {"stoppable": True, "trainer": "job.sh"}, "goes on after a trap"),
        (f"#!/bin/sh\n{TRAPS}", {}, "Only bash"),
        (f"#!/bin/bash\n{TRAPS}", {}, ""),
        ("#!/bin/bash\n(trap 'cp a b' EXIT; train)", {}, "no trap of a subshell"),
        ("#!/bin/bash\ntrap '[ $? = 0 ] && cp a b' EXIT; train", {}, "sees a $? of 143"),
        ("# trap cleanup EXIT\ntrap '' TERM\ntrap - EXIT\nbootstrap 0", {"stoppable": True}, ""),
    ],
)
def test_a_submitter_is_told_what_becomes_of_a_trap(script, options, told):
    notice = trap_notice(JobSpec(("job.sh",), batch=Batch(script), **options))
    assert told in notice and bool(notice) == bool(told)
