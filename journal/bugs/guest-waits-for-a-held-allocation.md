# A guest waited for ever for a job in RESV_DEL_HOLD

**How it showed.** No allocation took the replicas over from a requeued job whose reservation had ended. An independent test of guests under a real Slurm found it.

**The cause.** The landlord had a list of the states of a requeued job, and Slurm has more.

**The fix.** A higher count of restarts proves the end in every state but COMPLETING.

**The test.** `test_slurms_word` in `tests/guest/test_landlord.py`.
