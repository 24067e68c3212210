"""Finds the end of a backward pass, from a hook that runs inside it."""

from collections.abc import Callable

import torch
from torch.autograd import Variable


def after_backward(callback: Callable[[], None]) -> None:
    """Calls back once `backward()` has done all its work, the wait for gradients included.

    Autograd runs its final callbacks in order, and DDP and FSDP wait in ones that they may not
    have queued yet. So the first callback here only queues a second, behind theirs.

    Reentrant checkpointing runs a small backward pass inside one node of the real one. Its end is
    not the end, so from there the callback is handed to the node that comes next.
    """
    queue = Variable._execution_engine.queue_callback

    def queue_last() -> None:
        outer = torch._C._current_autograd_node()
        following = [node for node, _ in outer.next_functions if node] if outer else []
        if not following:
            queue(callback)
            return

        def resume(_: object) -> None:
            hook.remove()
            after_backward(callback)

        hook = following[0].register_prehook(resume)

    queue(queue_last)
