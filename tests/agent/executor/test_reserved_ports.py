"""The kernel chooses none of the ports that an agent guards."""

import pytest

from hocket.agent.executor import ports


@pytest.mark.parametrize(
    ("chosen", "before", "after"),
    [
        ("32768\t60999", "", ""),
        ("10000\t65535", "", "29500-31891"),
        ("30000\t65535", "8080,31000-32000", "8080,30000-32000"),
    ],
)
def test_they_are_reserved_only_if_its_range_has_them(tmp_path, monkeypatch, chosen, before, after):
    monkeypatch.setattr(ports, "_SETTINGS", tmp_path)
    (tmp_path / "ip_local_port_range").write_text(f"{chosen}\n")
    (file := tmp_path / "ip_local_reserved_ports").write_text(f"{before}\n")
    ports.reserve_ports(29_500)
    assert file.read_text().strip() == after
