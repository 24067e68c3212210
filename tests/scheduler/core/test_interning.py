"""A state does not depend on what its process has seen before."""

import math

from hocket.model.job import Profile
from hocket.model.spec import JobSpec
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver


@known_bug("0.0 and -0.0 are equal, but hash differently in a digest")
def test_a_zero_keeps_its_sign_whichever_came_first():
    site, signs = Driver(), []
    for gbps in 0.0, -0.0:
        job = site.state.jobs[site.submit(JobSpec(("train",), declared=Profile(500.0, 0.4, gbps)))]
        signs.append(math.copysign(1, job.spec.declared.gbps))
    with the_bug():
        assert signs == [1, -1]
