"""Runs a shell script twice on each of its job's servers, from inside the job."""

import os
import sys

from hocket.client.inside import forward_signals, merged, start_step
from hocket.client.steps import Output, StepSpec

if __name__ == "__main__":
    with forward_signals() as steps:
        for rank in range(int(os.environ["GROUP_WORLD_SIZE"])):
            processes = tuple({"PROCESS": str(2 * rank + local)} for local in range(2))
            steps.append(start_step(rank, StepSpec(("sh", "-c", sys.argv[1]), processes=processes)))
        for step, event in merged(steps):
            if isinstance(event, Output):
                os.write(1, event.data)
            else:
                os.write(
                    1, b"%d ended with %d\n" % (2 * step.node_rank + event.process, event.code)
                )
