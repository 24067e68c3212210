import subprocess
import sys

from hocket.site import create


def test_two_labs_that_start_together_get_different_ports():
    first = create.local_replicas(1)[0].api_port
    other = "from hocket.site import create; create.LOCAL_PORTS = range({0}, {0} + 1); "
    program = other.format(first) + "create.local_replicas(1)"
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "too few ports are free" in done.stderr
