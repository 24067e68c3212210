"""An etcd on which the store has not been tested is refused by its version."""

import pytest

from hocket.model.errors import HocketError
from hocket.store import programs


@pytest.fixture
def find(tmp_path, monkeypatch):
    def find(version: str) -> programs.Programs:
        for name in "etcd", "etcdctl":
            (tmp_path / name).write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
            (tmp_path / name).chmod(0o755)
        return programs.find_programs.__wrapped__()

    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr(programs, "_own_folders", list)
    return find


@pytest.mark.parametrize("version", ["3.4.23", "3.4.30", "3.5.16", "3.5.30"])
def test_a_supported_one_is_found(find, tmp_path, version):
    assert find(version).etcd == tmp_path / "etcd"


@pytest.mark.parametrize("version", ["3.4.16", "3.5.2", "3.6.0", "3.7.5"])
def test_any_other_is_refused(find, version):
    with pytest.raises(HocketError, match=f"version {version}, which.*not support; install"):
        find(version)
