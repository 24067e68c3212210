"""The few lines a training loop adds to wait for its turn. Standard library only.

    gate = Gate()
    for batch in batches:
        compute(batch)
        with gate.burst(sent_bytes):
            exchange_gradients()

Outside Hocket the gate never holds anything.
"""

from hocket.gate.channel import Loop, Timing
from hocket.gate.gate import Gate

__all__ = ["Gate", "Loop", "Timing"]
