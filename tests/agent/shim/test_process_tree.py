import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from hocket.agent.shim.process_tree import read_process


def test_a_process_whose_id_has_gone_to_a_thread_counts_as_gone():
    with ThreadPoolExecutor() as threads:
        reused = threads.submit(threading.get_native_id).result()
        assert read_process(os.getpid())._replace(pid=reused, started=0).send(signal.SIGKILL)
