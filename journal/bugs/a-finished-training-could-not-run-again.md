# A finished training could not run again

**Found by** a review of marked checkpoints. A job was evicted after its training, whose last checkpoint lacked a counter. Each later attempt refused that.

**Cause.** A finished training's checkpoint is its result, so it is never passed over.

**Fix.** The last save also pickles what has changed, as if `keep` had named it, and the job's later attempts get that back. Another job still refuses it. Passing over it was weighed: that repeats the whole training, and the script has already seen that the checkpoint exists.

**Cost.** One more walk and up to 64 MiB, only for such a training. What cannot be pickled, and causes such as an unseeded split, still fail by name.

**Tests.** `test_a_job_that_is_evicted_after_such_a_training_can_run_again`.
