"""A replica's host is a plain name, though a list of servers may have colons."""

from hocket.cli.main import run


def test_a_host_with_a_port_is_refused(tmp_path, capsys):
    (cluster := tmp_path / "cluster.toml").touch()
    assert run(["init", f"--cluster={cluster}", "--replicas=head:7000", f"--site={tmp_path}/site"])
    assert "is not a host name" in capsys.readouterr().err
