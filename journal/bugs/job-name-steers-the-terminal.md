# A job's name steered the operator's terminal

**How it showed.** Names with the one-character forms of CSI and OSC were printed as they were, so a user could
rewrite the operator's list.

**The cause.** Only some fields were escaped. The others were trusted because they could not hold ESC.

**The fix.** Tables, fields, notes, errors, JSON, `sacct` and a node's log on a terminal all escape what they print.
Such names are still accepted, since a stricter type would make a log that holds one unreadable. `hocket logs` prints
a job's bytes unchanged, as `cat` would.

**The test.** `test_a_users_text_cannot_steer_the_operators_terminal`, in `tests/cli/test_filters.py`.
