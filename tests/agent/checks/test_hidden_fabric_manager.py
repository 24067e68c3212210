"""A process that the check cannot see is not thereby missing."""

from tests.agent.checks.test_nvidia import check  # noqa: F401
from tests.agent.fake_nvidia import report
from tests.known_bugs import known_bug, the_bug


@known_bug("a visible /proc/1 is taken as proof that all processes are visible")
def test_a_sound_fabric_passes_where_hidepid_hides_its_manager(check, tmp_path, monkeypatch):  # noqa: F811
    """With hidepid=1 other accounts' processes have folders, of which nothing can be read."""
    proc = tmp_path / "proc"
    for folder in "1", "7":
        (proc / folder).mkdir(parents=True)
    monkeypatch.setattr("hocket.agent.checks.nvidia._INIT", proc / "1")
    assert check(report([0, 1]))[0] == 0
    (proc / "driver/nvidia-nvswitch/devices/0000:c4:00.0").mkdir(parents=True)
    code, said = check(report([0, 1]))
    assert not code or "nvidia-fabricmanager is not running" in said
    with the_bug():
        assert not code
