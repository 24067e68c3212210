# Replicas that moved back started the store that they had left

**How it showed.** The replicas moved to other machines and later back, where the old data folders still lay. These started the store
of that time: a job was lost and killed, and another ran twice. An independent tester of the operator's tools found it. At first [only
the runbook was changed](runbook-for-moving-replicas.md).

**The cause.** Nothing told a disk that its machine had left. The site's files are as they were, and new credentials may be a renewal.

**The fix.** The folder that issues credentials has seen every list of replicas. It keeps `stays.toml`, which is new, and there gives a
random name to each address that joins or joins again. A member's folder has a file with the name under which it ran. Data that ran
under another name counts as damaged. So it is never a seed, and if most are so the store waits for a restore, and says why.

**At first that held only at the same address,** so that a renaming cost nothing. A machine that came back at another address was then taken for a renamed one, and started its old store.
And a mistyped host, or a move that was given up, made a sound disk look as if it had left. An independent tester showed both. The folder sees the same lists of addresses in the harmless case and in
the harmful one, so no rule can be right for both. Now any change of address counts as leaving, which costs only time, and `hocket issue replica --same-disk` says otherwise.

A folder of the first release has no `stays.toml`. The hosts in its last credentials stand in for it. We had rejected that because deleted credentials would have a sound disk refused, which now has a cure.

**What is left.** A majority of the old machines, with their old site folders and old data, has no byte by which it differs from a site that was switched off. The runbook has both folders deleted.

**The tests.** `tests/store/test_moving.py`.
