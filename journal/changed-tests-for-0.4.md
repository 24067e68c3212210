# An independent reading of the changed tests

A reader who wrote none of the changes read every line that was changed or removed in an existing test,
checker or benchmark, and in the promises, from 123313d3 to ffaff7ca. No fault test's limits, timing,
workload or seed changed. Two changes were looser without reason.

| What changed | Verdict | Why |
| --- | --- | --- |
| The test of a zero's sign replaced both tests of interning | **Looser without reason** | Nothing else checks that interned jobs and requests stay equal and share their values. |
| The upgrade tests run for formats 1 and 5, not for every earlier format | **Looser without reason** | Those two lose nothing, but format 6 escapes. Its own test replays old entries and compares old fields. It does not check that replicas agree, that today's rules take over, or that ending attempts end as told. The reader tried the second, and it held. |
| A late health check is tried on a crash, not a success | Looser with good reason | A success is now noted before the check ends. A new test shows that it keeps its slots meanwhile. |
| An agent tells of a finished task only if the log lists it (four tests) | Looser with good reason | It now remembers every job's success, and tells only what a restore lacks. A new test checks both sides. |
| A rolling restart's comparison leaves out sampled use | Looser with good reason | That changes every few seconds with no restart. All other fields are compared. |
| Hung tasks report that they were told to end (two tests) | Looser with good reason | One that finished by itself now succeeds, which has its own test. |
| A scratch file declines a stop, and the tests of the failure force the stop | Looser with good reason | Declining loses less. The failure by name is still checked at a forced stop. |
| Weights from 0.2's checkpoints may differ by 1e-6 | Looser with good reason | The stored results come from another processor. The rest of each result is still exact. |
| A deleted socket's test sets the deadline to zero | Looser with good reason | It was expected to fail. It now shows that the wait ends, though the real one takes 300 s, not 2. |
| Expected failures count only at their stated assertion | Stricter | A broken scene now fails. The bare shutdown still overlooks other violations beside the known one. |
| Eight expected failures must now pass | Stricter | Their bugs are mended. One is also told that the shim took the new limit, as a real agent is. |
| A cut or a paused shim excuses less in the checkers | Stricter | Each has a new bad history. |
| CI fails on an unlisted skip, and a campaign fences without feeds | Stricter | The earlier campaigns keep their feeds and seeds. |
| Submitit's exit counts as a save only with a requeue | Stricter | A case that must fail was added. |
| The announcer must fail all five bad records, not three | Stricter | It also checks how many wait. |
| Recipes also stop at an epoch's end, and must skip no validation | Stricter | The random moments stay. |
| A latest start moves only if the operator's change alone makes it late | Stricter promise | The exception is narrower. |
| What a save or a trap needs is kept until that is done | As strict a promise | The warning is promised as before. |
| The fault records mark where each line begins | As strict | Only a write that a kill cut short is dropped. |
| Only gangs' ports are compared by value | As strict | More ports are now denied, and those are counted. |
| The simulation looks for an eviction, not a requeue | As strict | The cause has a name of its own. A plain requeue is no longer excused there. |
| A forgotten task carries its exit, any report of a loop is counted, and a metric's label is `job_id` | As strict | Each is still an exact comparison. The label is a change that users see. |
| The fake shim greets, a declined step is counted, test agents join bulky specs, the log tests have two servers, and calls follow new signatures | As strict | They follow the real programs. No assertion changed. |

Both were then mended. The tests of interning are back. Format 6 is now in the tests that replicas agree, that today's rules take over, and that ending
attempts end as told. None of its stored states has a finished command beside live steps, so that one test still has only formats 1 and 5.

Another reader, who also wrote none of them, read the lines of tests and benchmarks that changed from ffaff7ca to e83db4ee. No fault test changed.

| What changed | Verdict | Why |
| --- | --- | --- |
| A trap that waits for its trainer now begins with `trap '' TERM` (two tests) | Looser with good reason | Without that, a cancelled job submitted its successor. A cancellation now ends such a trap, so its copy after the `wait` is not made either. The manual says so, and new tests show that end, and that a stop is declined. |
| Lost state after an advised save must fail the job, and not only warn | Stricter | The warning is now checked where another program has changed a file. |
| The tests that replicas agree and that ending attempts end as told take every earlier format | Stricter | Formats 1 and 5 keep their epoch and their snapshot. |
| The test of a zero's sign left the tests of interning | As strict | It is unchanged in `test_minus_zero.py`. |
| The benchmark of the checks follows a new signature, and imports changed | As strict | No assertion changed. |
