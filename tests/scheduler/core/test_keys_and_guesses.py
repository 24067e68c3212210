import pytest
from msgspec.structs import replace

from hocket.model.launchers import READ_VARIABLE
from hocket.model.spec import JobSpec


@pytest.mark.parametrize(
    "guess",
    [{"sorted_ranks": True}, {"env": {READ_VARIABLE: "torchrun"}}],
)
def test_what_a_client_has_read_in_scripts_makes_no_other_job(site, guess):
    spec = JobSpec(("bash", "run.sh"), 2)
    assert site.submit(spec, "sweep") == site.submit(replace(spec, **guess), "sweep")
