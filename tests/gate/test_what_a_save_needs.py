"""What a trainer relies on to lose nothing: its files are flushed, and it has its interval."""

import gc
import gzip

from hocket.client.logins import login_variables, own_variables
from hocket.gate.flushing import find_archives, flush_output


def test_a_file_that_was_opened_before_a_freeze_is_flushed(tmp_path):
    with (path := tmp_path / "results").open("w") as results:
        gc.freeze()
        try:
            results.write("a row")
            flush_output()
            assert path.read_text() == "a row" and gc.get_freeze_count()
        finally:
            gc.unfreeze()


def test_a_jobs_interval_goes_to_its_tasks_and_not_to_a_job_that_it_submits(monkeypatch):
    monkeypatch.setenv("HOCKET_JOB", "1")
    monkeypatch.setenv("HOCKET_SAVE_EVERY_S", "77")
    assert own_variables().get("HOCKET_SAVE_EVERY_S") == "77"
    assert "HOCKET_SAVE_EVERY_S" not in login_variables()


def test_an_archive_that_is_only_read_is_left_open(tmp_path):
    with gzip.open(tmp_path / "a", "w") as written, gzip.open(tmp_path / "a") as read:
        assert written in find_archives() and read not in find_archives()
