# A copied credential, a script's save, a port and an exec, after a restore

All four were known issues, and three had been taken for impossible to mend.

**A job could be released while it ran.** A new machine with a copy of the old credentials revokes nothing. So after a restore the old machine could
report first, and prove that nothing ran. Revoking the copy was no answer, since it would shut out the new machine too. But the replicas already keep
revocations on their disks, and a majority must have told a restored log before any release. Each change of a server's address now leaves a mark
there: the count of moves and a hash of the address, so that merging by the highest keeps the latest. A server whose address is not its mark's holds up
releases, until its successor reports or an operator trusts the machines. Turning the old machine away was tried on paper and dropped: it may register
before the mark reaches the log, and be given jobs. What is left is a copy at the same address, which is just what a reboot looks like.

**A script was stopped in its save,** if its other server had left for that save and had forgotten so. The old test held that this cannot be told from a
lost server, after which a script must not go on. But it gave the first task the same report in both cases. No task leaves for a save until all are
held, and the first says that it is. A held script is frozen for good, so it now keeps its time to save. The test sends that report, in both orders.

**A new job could get a forgotten one's port,** one time in 128, while that one's agents were unheard. Ports outside the usual range would have needed
another hole in firewalls, and waiting for every agent would let one dead server stop all wide jobs. So 16 of the 128 are a reserve, which is used
while any server is unheard, and otherwise only when the other 112 are taken. A second restore can still forget a job that has one of those.

**A `hocket exec` on a later server ended,** since no agent said which node rank it had. Each now does.

**The tests** are in `test_rivals.py`, `test_restores.py` and `test_gang_ports.py`, in `tests/scheduler/core`.

**An independent check** found that neither case that was left is impossible to mend. A copy at the same address has another board, so the mark now hashes the
firmware's UUID too. The port after two restores could be mended by a reserve for each, and is a known issue again. `tests/end_to_end/test_after_a_restore.py` tries the mends on a lab.
