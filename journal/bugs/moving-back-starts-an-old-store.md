# Replicas that moved back started the store that they had left

**How it showed.** The replicas moved to other machines and later back, where the old data folders still lay. These started the store
of that time: a job was lost and killed, and another ran twice. An independent tester of the operator's tools found it. At first [only
the runbook was changed](runbook-for-moving-replicas.md).

**The cause.** Nothing told a disk that its machine had left. The site's files are as they were, and new credentials may be a renewal.

**The fix.** The folder that issues credentials has seen every list of replicas. It keeps `stays.toml`, which is new, and there gives a
random name to each address that joins or joins again. A member's folder has a file with the name under which it ran. Data that ran at the same
address under another name counts as damaged. So it is never a seed, and if most are so the store waits for a restore, and says why.

**What it cost.** A move that is given up looks the same, if credentials were issued for it and then again for the old machines. That takes the restore
of the move's own backup, which loses nothing but holds the queue. A machine that comes back at another address with its old data is still taken for one that was
renamed, and one that comes back with its old site folder for one that never left. The runbook has both deleted.

An independent tester of this fix showed two more limits, which are open. Any list that `hocket issue` sees counts, so a mistyped host makes a sound disk look as if it had left, and the
store waits until that replica's `stays.toml` is deleted. Nothing is lost, so the fix was kept. And a machine that left under an earlier release is not known to have. Reading the
former hosts from the old credentials was weighed, and would refuse sound disks wherever some of those have been deleted.

**The tests.** `tests/store/test_moving.py`. Three are expected to fail.
