# State that no reference leads to can be lost

**How it showed.** A known issue. A library's hidden variable that only an epoch's end uses passes both checks, as does a file to which the recorded step appends and that is read later.

**The cause.** No reference leads to the variable, and the next step does not show it. The recorded step runs twice.

**The fix.** Only in part: a step that rewrites what it reads [declines the stop](a-timer-hides-lost-state.md).

Declining every step that writes a file or a socket would decline each job with a log, and would not find the variable. Not taking a step that writes any file was tried instead. It only moves the wrong result:

| a step that appends to a file, and | as it is | not taken |
| --- | --- | --- |
| the end reads that file | wrong | exact |
| uses a hidden variable | refused by name | wrong |

For the variable no check can work. Until the epoch's end, that run has the same objects, files and results as one that never reads it. Only running both to the end tells them apart.

**The test.** `tests/gate/test_checked_stops.py`, `test_state_that_no_reference_leads_to_is_not_lost`.
