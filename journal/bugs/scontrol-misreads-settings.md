# `scontrol` accepted settings that it took in another sense than Slurm

**How it showed.** `NodeCnt+=1` made a reservation of one node. `Priority-=1` set -1. `Users=+carol,-bob` kept Bob. `Priority=0` held
nothing. `Users=alice Accounts=vision` admitted the whole account. An independent test of the clients found it.

**The cause.** A sign was moved into the value for every key, and values were passed on by their names alone.

**The fix.** Each name has its own sign. The other four are refused by name, as is a key that is given twice.

**The test.** `test_a_setting_means_what_it_does_to_slurm_or_is_refused` in `tests/slurm/test_changes.py`.
