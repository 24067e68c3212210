from unittest.mock import Mock

from hocket.cli.main import run
from hocket.model.errors import HocketError
from hocket.store import programs


def test_a_missing_etcd_is_fetched_before_a_lab_is_made(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(programs, "find_programs", Mock(side_effect=HocketError("no etcd")))
    monkeypatch.setattr(programs, "_fetch_programs", fetch := Mock(side_effect=OSError))
    monkeypatch.setattr("hocket.lab.lab.Lab", Mock(side_effect=AssertionError))
    assert run(["up", "--site", str(tmp_path)]) == 1
    assert fetch.called and "Could not fetch etcd" in capsys.readouterr().err
