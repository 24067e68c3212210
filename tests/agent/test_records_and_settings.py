"""What an agent reports, records and hands on is so."""

import shutil
from unittest.mock import Mock

from msgspec.structs import replace

from hocket.agent.core.events import Audit, TaskId
from hocket.agent.executor.disk import AuditFile
from hocket.agent.executor.environment import default_variables
from hocket.agent.executor.use_meter import UseMeter
from hocket.agent.shim.launch_table import LaunchEntry
from hocket.agent.telemetry.processes import Counts
from hocket.client.logins import from_here
from hocket.model.flow_settings import QUEUE_PAIRS, THREADS
from hocket.model.resources import SEATS
from tests.agent.launches import launch


def test_the_audit_goes_on_after_its_folder_was_removed(tmp_path):
    (path := tmp_path / "data" / "audit.jsonl").parent.mkdir()
    audit = AuditFile(path, 0)
    audit.append(Audit("accept", "before", 1, None))
    shutil.rmtree(path.parent)
    audit.append(Audit("accept", "after", 2, None))
    audit.handler.close()
    assert path.exists() and "after" in path.read_text()


def test_a_cpu_job_s_seat_is_no_accelerator(tmp_path):
    meter = UseMeter(Mock(gate_file=lambda _: None), Mock(), Mock(is_real=True), tmp_path / "use")
    entry = LaunchEntry("1", 1, [SEATS[0]], 7, None)
    assert meter._sample(TaskId("1", 1), entry, Counts(), 0.0).gpus == []


def test_the_agent_s_variables_do_not_hide_a_user_s_nccl_conf(tmp_path, monkeypatch):
    (tmp_path / ".nccl.conf").write_text(f"{QUEUE_PAIRS}=8\n")
    spec = from_here(replace(launch().spec, login_env={"HOME": str(tmp_path)}))
    monkeypatch.setenv(QUEUE_PAIRS, "2")
    monkeypatch.setenv(THREADS, "3")
    variables = default_variables(replace(launch(), spec=spec))
    assert (variables.get(QUEUE_PAIRS), variables[THREADS]) == (None, "3")
