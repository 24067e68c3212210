"""A state does not depend on what its process has seen before."""

import math

from hocket.model.job import Profile
from hocket.model.spec import JobSpec
from tests.scheduler.core.driver import Driver


def test_a_zero_keeps_its_sign_whichever_came_first():
    site, signs = Driver(), []
    for gbps in 0.0, -0.0:
        job = site.state.jobs[
            site.submit(JobSpec(("train",), array="0-1", declared=Profile(500.0, 0.4, gbps)))
        ]
        signs.append(math.copysign(1, job.spec.declared.gbps))
    assert signs == [1, -1]
