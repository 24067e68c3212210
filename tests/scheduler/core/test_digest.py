"""Equal states have equal digests, however they were reached, and no others have."""

import os
import subprocess
import sys

from msgspec.structs import replace

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.digest import Digester
from hocket.scheduler.core.state.state import State
from tests.scheduler.core.driver import Driver
from tests.scheduler.generated.site import GeneratedSite


def digest(state: State, digester: Digester | None = None) -> int:
    digester = digester or Digester()
    for _ in digester.take(snapshot.Image(state)):
        pass
    return digester.digest()


def digests(seed: int) -> list[int]:
    site = GeneratedSite(seed)
    return [digest(site.play(entries).state) for entries in range(20, 600, 20)]


def test_it_is_the_same_in_another_process():
    command = (
        sys.executable,
        "-c",
        "import tests.scheduler.core.test_digest as t; print(t.digests(8))",
    )
    printed = subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": "7"}, text=True)
    assert printed.strip() == str(digests(8))


def test_it_does_not_depend_on_how_a_value_is_held(site: Driver):
    job = site.state.jobs[site.submit(JobSpec(("train",)))]
    before = digest(site.state)
    spec = replace(job.spec, tenant="".join(job.spec.tenant), grace_s=int(job.spec.grace_s))
    site.state.put_job(replace(job, stored_spec=spec, ran_s=0, plan=replace(job.plan)))
    assert digest(site.state) == before


def test_two_servers_that_are_swapped_change_it(site: Driver):
    before = digest(site.state)
    site.state.servers.reverse()
    assert digest(site.state) != before


def test_a_wrong_value_in_a_shared_environment_changes_it(site: Driver):
    site.submit(JobSpec(("train",), login_env={"SEED": "1"}))
    before, pieces = digest(site.state), site.state.logins.pieces
    pieces |= {name: piece[:-1] + bytes([piece[-1] ^ 1]) for name, piece in pieces.items()}
    assert digest(site.state) != before
