"""A process that the check cannot see is not thereby missing."""

from tests.agent.checks.test_nvidia import check  # noqa: F401
from tests.agent.fake_nvidia import report


def test_a_sound_fabric_passes_where_hidepid_hides_its_manager(check, tmp_path):  # noqa: F811
    """With hidepid=1 other accounts' processes have folders, of which nothing can be read."""
    proc = tmp_path / "proc"
    for folder in "1", "7":
        (proc / folder).mkdir(parents=True)
    assert check(report([0, 1]))[0] == 0
    (proc / "driver/nvidia-nvswitch/devices/0000:c4:00.0").mkdir(parents=True)
    assert check(report([0, 1]))[0] == 0
    (proc / "1/comm").write_text("sh\n")  # as in a PID namespace
    assert check(report([0, 1]))[0] == 0
