"""A job's spec of an earlier format means what it meant."""

import msgspec

from hocket.model.spec import JobSpec
from hocket.scheduler.upgrade.specs import migrate_spec


def test_the_login_of_a_queued_batch_job_yields_to_its_image():
    login = {"PATH": "/home/alice/bin", "LD_LIBRARY_PATH": "/apps/lib"}
    old = {"command": ["job.sh"], "batch": {"script": "#!/bin/sh"}, "process_per": "job"}
    spec = msgspec.convert(migrate_spec(old | {"image": "trainer", "env": login}), JobSpec)
    assert (spec.whole_env, spec.chosen_env) == (login, {})
