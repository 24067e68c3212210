import subprocess
import sys

from hocket.site import create


def test_two_labs_that_start_together_get_different_ports():
    first = create.local_replicas(1)[0].api_port
    other = "from hocket.site import create; create.LOCAL_PORTS = range({0}, {0} + 1); "
    program = other.format(first) + "create.local_replicas(1)"
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "too few ports are free" in done.stderr


def test_no_replica_of_a_lab_takes_a_job_s_port():
    program = "from hocket.site.create import LOCAL_PORTS; assert max(LOCAL_PORTS) < 29_400"
    subprocess.run([sys.executable, "-c", program], check=True)  # here it is one worker's share
