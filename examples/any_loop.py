"""The gate in a loop that uses no framework.

hocket submit -- python examples/any_loop.py
"""

import time

from hocket.gate import Gate

gate = Gate()
for step in range(20):
    time.sleep(0.06)  # compute
    with gate.burst(sent_bytes=500_000):
        time.sleep(0.04)  # exchange gradients
    print(f"step {step} under plan {gate.timing.version}")
