# The checks of the work on limits

This page records what checked the changes for a full site, from cfee612b on. The figures are [on one machine](a-full-site-in-everyday-use.md) and [on separate ones](peak-on-separate-machines.md).

## What independent tests found

Four read the changes and tried to break them, on the real programs. Each find's script passed once it was mended.

| find | kind | caused by |
| --- | --- | --- |
| [Half a save was copied](bugs/half-a-save-was-copied-from-an-unnamed-folder.md), in two forms | loss | an earlier fix for 0.6 |
| [A cancelled sweep started its followers](bugs/a-cancelled-sweep-started-its-followers.md) | wrong | older, and made likelier by these changes |
| A large cancellation then gave up | promise | the first mend of that |
| Savers looked unable to save after a wide eviction | lost work | these changes |
| A rush of small owners evicted beside free slots | lost work | these changes |
| One user's large scripts starved another | promise | these changes |
| [A flood then kept out a large script](bugs/a-flood-kept-out-a-large-script.md) | promise | the first mend of that |
| A starved planner was never replaced | hang | these changes |

So seven of the eight came from fixes. No independent test has tried the second mend of the first, and the last mends to the planner and the relays were only read.

Leads that nobody has shown:

- Once a cancellation is put off, the rest go alone, so a set's parts may not end in one entry.
- A steady stream of extensions may keep new latest starts out of the log.
- After a restore in a test of snapshots, 33 jobs were missing. The five that were read had been acknowledged after the backup, just as the restore began.

Not tried at all: a wide eviction with hooks or real shims, a leader's handover before a full collection on real processes, and voids under a flood.

## Changed tests

Most new tests were written with their code, and not first as expected failures. A second reader went through the changed ones, up to 50efdd08.

| check | verdict |
| --- | --- |
| `generated/checks.py`, a set's list of parts | **Looser, and so is the promise:** over 128 servers the file follows a move late. It is a known issue. |
| `simulation/world.py`, a server that is set aside | It was looser. It now asserts why. |
| `invariants.py`, borrowers that are not yet told | Looser by design. No referee bounds that time. |
| `test_briefing.py`, `test_wide_messages.py`, `test_new_leader.py` | Looser by design: larger slices, and a watcher that ends later. |
| `test_backlog_simulation.py` | It stops at the first seed that reaches its scene, after two fixed seeds had ceased to. |

The [checks that were loosened earlier](first-checks-of-0.6.md#changed-checks-that-a-second-reader-found-looser) are unchanged.

## The fault run

The new seed 920171 of 2c37b9c7 had 1,379 faults and 60,012 acknowledged jobs, in 27 minutes, and **no violation**. Every schedule brought about its situation. Other tests ran beside it, and three small mends came after that commit.
Earlier, on an overloaded machine, one schedule of CI's short fault run missed its situation. It then passed three times, and the cause is not known.

## The outside check

It ran once, at c893aaf7, with seed 21 and 3 minutes of faults, at loads of up to 175 on 32 cores. **It found 12 violations,** none of a lost job, a double start or a shared slot.

| violations | what | reading |
| --- | --- | --- |
| 6 | late dates | The checker knows five as an old bug. |
| 3 | slow starts | Probably the load. |
| 2 | saves | The checker's error: `--after-save` had really failed. |
| 1 | A restore raised a charge from 2.0 to 4.1 s. | Apparently for an attempt that never ran. It was not reproduced. |

## CI

It ran twice on clean clones of the last source, in 19 and 21.5 minutes. **Neither passed.** Each had 11,357 passes and two failures, and not the same two.

| test | failed in | what is known |
| --- | --- | --- |
| `test_waits_and_usage_are_told_by_tenant` | the first | Its polling met the limit on a caller's requests. It now waits that out, a change that had no second reader. |
| `test_a_job_that_was_placed_on_a_wrong_guess_is_moved_early` | the first | No move came in 300 s. It passed four times alone, and in the second run. A job is looked at only every 600 s, so one noisy measurement would do it. Not traced. |
| `test_a_shim_that_is_only_paused_is_woken_and_tells_of_a_success` | the second | The task was ended at its time limit. It passes alone. Not traced. |
| `test_the_warning_of_a_long_check_goes_once_the_training_has_begun` | the second | The warning stayed. It passes alone. Not traced. |

Each of the seven scripts on a full site's limits passed once, just after its own fix. They were not run together on the last source.

## A GPU

One H200 could be had once, for two minutes. `bench/run` failed there, since it installs packages and the machine had no network. Three later tries got no machine, so **nothing has run on a GPU.**
That machine had PyTorch with CUDA, and lacked only `msgspec`, `cryptography`, `cffi` and `pycparser`. Next time bring those as wheels, and call `python -m bench.nccl --gpu` and `python -m bench.gpu` directly.
