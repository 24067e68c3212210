# Five rules read their cause from a sentence

An independent reading of the design found it. A free restart, the wait for an agent that has just started, the mending of a reservation, and
Slurm's `TIMEOUT` and `OUT_OF_MEMORY` would each have changed with a rewording. No wrong answer was seen.

A status now has `check`, an outcome `out_of_memory`, and a summary that and `out_of_time`. Only `upgrade/sentences.py` reads the words, of stored records.
The signal in Slurm's `ExitCode` is still read from a reason, since running shims of earlier releases tell it only there.

`tests/scheduler/core/test_causes_as_fields.py`.
