"""`--nodes=8-16` as a range of sizes."""

from math import lcm

from hocket.model.pool import Pool
from hocket.slurm.allocation import Allocation, allocate
from hocket.slurm.options import Options, number
from hocket.slurm.shape import MOST_NODES, node_range

# With a count for the whole job, more nodes would do no more work.
_TAKES_THE_FEWEST = {"ntasks", "gpus", "use-min-nodes"}


def allocate_range(options: Options, pool: Pool) -> tuple[Allocation, int, dict[str, int]]:
    """The largest allocation, the fewest nodes, and the spec's fields for the sizes between."""
    counts = _node_counts(options)
    if len(counts) > 1 and not options.keys() & _TAKES_THE_FEWEST:
        largest = allocate(options | {"nodes": str(counts[-1])}, pool)
        if width := largest.accelerators // counts[-1]:
            step = {"size_step": counts.step * width} if counts.step > 1 else {}
            return largest, counts[0], {"min_accelerators": counts[0] * width} | step
    allocation = allocate(options | {"nodes": str(*counts)} if len(counts) == 1 else options, pool)
    return allocation, len(allocation.tasks), {}


def _node_counts(options: Options) -> range:
    """Those of --nodes that are whole segments."""
    if not (allowed := node_range(options)):
        return range(0)
    segment, (least, most, step) = number(options, "segment") or 1, allowed
    tried = range(least, min(most, MOST_NODES) + 1, step)
    first = next((count for count in tried if count % segment == 0), most + 1)
    return range(first, most + 1, lcm(step, segment))
