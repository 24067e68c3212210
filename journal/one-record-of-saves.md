# One record decides whether `--after-save` runs

## The problem

Four callers in the shim each had a rule for when to copy. Independent tests found 14 bugs around them, and in most a checkpoint was lost.

## The design

`shim/saves.py` has the record: no trainer began, a save is under way, one has failed, or all are whole. `AfterSave.run` alone reads it.
The library reports its last save, and the shim keeps that word after the trainer has gone. For a handler the record has how it left.

The record is shared through the roll. A server announces that it will judge its saves before it is held, so all know of it before any trainer is signalled.
One whose processes have all crashed takes part too, if it would copy.
None copies until those have all judged. That also lets each look for evidence of a save before any copy can be mistaken for one.
A server that never announced, being silent or of release 0.5, is not awaited, and the others copy as they did before.

## What counts as a trainer

These options were weighed, and only the last was built.

| option | what is wrong with it |
| --- | --- |
| Any program | A fetch is one. |
| Any with a handler | Every Go program has one, and many copiers are written in Go. Plain PyTorch has none. |
| Only the library and `--trainer` | A plain `torchrun train.py` would lose its copy at each time limit. |
| A file that is open for writing blocks the copy | So would every file of results. |
| **Those two, a clean exit on the signal, or a sign of training** | A trainer that fetches its own checkpoint is not told apart, unless the job is stoppable and sets its handler later. |

A wrong "no" leaves the files on the server and says so. A wrong "yes" can destroy the only copy, so doubt means no.

## Checks

`tests/end_to_end/test_every_end.py` plays 7 ends in 4 states on one server and on two with the library, and 30 more cells with a handler. Its command is a plain `cp`.
On release 0.5, 30 of those 86 cells fail.
`bench/run stops --only cases` gave the same verdict for each of its 176 runs before and after.
