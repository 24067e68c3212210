# An outer scheduler's SIGTERM killed a trainer unsaved

**Found by:** an independent test of guests.

**How it showed:** Slurm signals every process when an allocation ends. A trainer that followed the recipe died before its shim could ask it to save.

**Cause:** In a job the library set no handler, since Hocket itself sends such a trainer no signal.

**Fix:** Unless the script has a handler, `Stops` takes SIGTERM for a forced request: all ranks save and park. If no shim asks within 5 s of that, or the loop does not look within 60 s, the process exits with 143. PyTorch raises in the trainer when a loader's worker dies, so workers that are forked meanwhile take SIGTERM with an empty handler, and their parent ends them by another signal. Blocking it was tried first: the programs that a worker started inherited the mask, and could not be terminated. The handler also kept a dropped `Stops` alive at first, so that a second training was refused.

**Cost:** A plain `kill` now takes a save and 5 s. A rank that is stuck in a collective no longer dies of its launcher's SIGTERM, but of the SIGKILL that follows. Workers that are spawned, or were forked before `Stops`, still die at once.

**Test:** `tests/gate/test_stops.py`, from `test_in_a_job_an_outer_scheduler_s_sigterm_is_a_request_to_save` on.
