"""A list has just the jobs that were asked for, on any terminal."""

import os
import subprocess
import sys

from hocket.model.api import JobQuery
from hocket.model.spec import JobSpec
from tests.scheduler.served import Served


def test_an_array_s_elements_are_listed_only_for_their_user(tmp_path):
    with Served(tmp_path, 1) as served:
        array = served.client("alice").submit(JobSpec(("train",), array="0-2", hold=True)).job
        lists = (JobQuery(array=array, user=user) for user in ("alice", "bob"))
        assert [len(served.client("admin").jobs(query).jobs) for query in lists] == [3, 0]


def test_a_name_that_the_terminal_cannot_show_costs_only_its_letters(tmp_path):
    with Served(tmp_path, 1) as served:
        served.client("alice").submit(JobSpec(("train",), name="\u0436 caf\u00e9", hold=True))
        variables = {"HOCKET_SITE": str(served.site.folder), "HOCKET_USER": "alice"}
        variables |= {"PYTHONIOENCODING": "latin-1"}
        command = sys.executable, "-m", "hocket", "jobs"
        assert b"? caf\xe9" in subprocess.check_output(command, env=os.environ | variables)
