import inspect

from hocket.cli.submit import submit
from hocket.model.spec import JobSpec


def test_every_field_of_a_job_has_its_option() -> None:
    set_by_other_options = {"declared", "timing", "interactive", "batch"}
    parameters = inspect.signature(submit).parameters
    assert set(JobSpec.__struct_fields__) - set(parameters) == set_by_other_options
