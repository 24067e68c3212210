# A cancellation with a late agent lets a script publish half a model

This is open. One agent of two was paused, and a stoppable job was cancelled. The other server's trainer got its warning, both
agreed, saved and left, and the late server's script published step 3 of 6.

A cancellation has one phase. Each shim warns its processes without knowing that the others have held their wrappers.

The stop's two phases were tried for it: `may_still_save` ordered a hold until every task was held or gone, and then the plain stop. The
test below passed. But a cancelled job then runs on for as long as one of its servers is silent, and one that has no handler yet
for half its save limit: 21 s with a limit of 40 s and a grace of 1 s. That breaks the promise that a cancelled job has only its
grace, and `test_a_cancellation_overrides_a_stop_and_cuts_the_saving_short` failed. It was undone. What is left to try is a hold that
tells the shim of the cancellation, so that it answers at once and waits only briefly. That would not cover an agent that is later still.

Test: the expected failure `test_a_cancellation_lets_no_script_go_on_though_its_agent_is_late` in
`tests/end_to_end/test_interruptions.py`.
