# Each rank loads its own save

Lightning and the Trainer write only the first rank's state, and every rank loads that. Release 0.4 then put each rank's
attributes back, by matching objects. Each round of tests found another script that this got wrong in silence.

## Options

The figures are for 46 scripts of two ranks under Lightning, stopped at steps 3 and 5. Most are now in `tests/gate/test_by_rank.py`.

| option | exact | declined | silently wrong |
| --- | --- | --- | --- |
| Put attributes back after the load (0.4) | 37 | 0 | 9 |
| Give each rank's load what its save gave (a prototype) | 41 | 4 | 1 |
| **That, with a trial load** | 42 | 4 | 0 |

The prototype's wrong one saves only a list's tail, which loses state with one rank too. The trial declines it. One that the prototype declined is now exact:
it saves only in the first rank, and the attribute is equal in all, so the first's checkpoint is right for each.
One script compared a set's `repr`, whose order varies, and showed as wrong in some runs of each design. It now sorts the set.

## Seeing that hooks lose values

| way | judgement |
| --- | --- |
| Compare at the resume | Too late to decline. |
| Look for the attribute's values in what was saved | A hook may save JSON, or a length. |
| Load into a copy of the owner | A load may change globals, and training goes on after a decline. |
| Save and load in a fork, at the early checks | It would tell in advance. But a save hook may write a file beside the last checkpoint. |
| **Load what was just saved in a fork, and count values** | Taken. The fork has no descriptors to spare and no collectives. |

It counts, and does not compare, since sound loads change values: a time so far, or a tensor that comes back as a float.
Containers that an attempt begins with empty are emptied first, or `self.seen += saved` would pass.

A pickle is no way to compare ranks: sets, devices and shared strings differ. Nor is a comparison by value alone, since two ranks can have equal
lists and pick different ones. The digest keeps identity for containers and tensors only.
Storing every rank's parts would multiply an average of the weights by the number of ranks, so equal large tensors are written once.

## `keep` before the load hooks

Restoring it early for good was wrong: `configure_optimizers` and `train_dataloader` follow the load, and in a run that never stops they see the first values.
So it is lent to the hooks, taken back, and put in again with the same members. Finding the place in an epoch also refilled kept lists with copies, and now keeps their members.

## Checkpoints of 0.4

Its restoring stays in `old_formats/by_rank`. Release 0.4 wrote 47 checkpoints, of those scripts and one for the Trainer.
The same 36 resume exactly under both releases. Six are kept in `tests/gate/release_0_4`.
`test_random_ranks.py` went with the saving side that it needed.

## Two `Stops`

Taking turns at a forced end had 60 lines and a known wrong status. The second is now refused as it is made.
The Trainer tells no callback of an error, so a later training closes the `Stops` of those that are no longer on the stack.

## A cache of random draws

Such rows cannot be sampled without filling the cache. Sending the writes elsewhere would need every writer, native ones too.
The dataset's lists of indices and file names show its split without loading a row, so those are compared.
