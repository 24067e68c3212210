import pytest
from msgspec.structs import replace

from hocket.model.launchers import STARTS_VARIABLE
from hocket.model.spec import JobSpec


@pytest.mark.parametrize(
    "guess",
    [{"sorted_ranks": True}, {"env": {STARTS_VARIABLE: "2,0"}}],
)
def test_what_a_client_has_read_in_scripts_makes_no_other_job(site, guess):
    spec = JobSpec(("bash", "run.sh"), 2)
    assert site.submit(spec, "sweep") == site.submit(replace(spec, **guess), "sweep")
