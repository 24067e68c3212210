"""A job that a script submits has the settings that the script's own job was submitted with."""

import os
from unittest.mock import patch

import pytest

from hocket.client.logins import login_variables
from hocket.model.batch import EXPORTED_VARIABLE


@pytest.mark.parametrize("setting", [{"PMIX_MCA_gds": "hash"}, {"HOCKET_SAVE_EVERY_S": "600"}])
def test_a_chained_job_keeps_its_users_settings(setting):
    with patch.dict(os.environ, setting, clear=True):
        first = login_variables()
        os.environ.update({"HOCKET_JOB": "1", EXPORTED_VARIABLE: ",".join(first)})
        second = login_variables()
    assert setting.items() <= first.items()
    assert setting.items() <= second.items()
