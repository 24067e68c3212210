"""What a task is charged from."""

import subprocess

from hocket.agent.shim.stopwatch import began_s, boot_s


def test_no_time_before_its_shim_began():
    for _ in range(5):
        before_s = boot_s()
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as shim:
            assert before_s <= began_s(shim.pid) <= boot_s()
