"""A process that is paused while it waits for a signal must not take the pause for one."""

import signal
import subprocess
import sys
import time

import psutil
import pytest

from tests.waiting import DEADLINE_S, eventually

SHIM = """
import signal
from hocket.agent.shim.signals import SIGNALS, await_signal
signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
print("ready", flush=True)
while (caught := await_signal(0.05)) is None:
    pass
print(signal.Signals(caught).name)
"""
SRUN = """
import queue
from hocket.client.inside import forward_signals
class Step:
    signal, close = (sent := queue.Queue()).put, lambda self: None
with forward_signals() as steps:
    steps.append(Step())
    print("ready", flush=True)
    print(Step.sent.get())
"""
END_ON_ERROR = "import os, threading; threading.excepthook = lambda _: os._exit(1)"


@pytest.mark.parametrize("program", [SHIM, SRUN], ids=["shim", "srun"])
def test_a_pause_is_no_signal(program: str) -> None:
    command = [sys.executable, "-c", END_ON_ERROR + program]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout and process.stdout.readline() == "ready\n"
            status = psutil.Process(process.pid).status
            for _ in range(5):
                time.sleep(0.02)
                process.send_signal(signal.SIGSTOP)
                eventually(lambda: process.poll() is not None or status() == "stopped")
                time.sleep(0.1)  # for the wait's time to run out
                process.send_signal(signal.SIGCONT)
            process.send_signal(signal.SIGUSR2)
            assert process.communicate(timeout=DEADLINE_S)[0] == "SIGUSR2\n"
        finally:
            process.kill()
