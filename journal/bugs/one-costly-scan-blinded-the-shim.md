# One costly scan blinded the shim

**Found by** CI, where the warning of separate copies once stayed for two minutes after the real training had begun.

**Cause.** The shim waits 200 times as long as its last scan of the processes took. A scan that met a collection of 0.6 s was so followed by two minutes with none. That explains the failure, but CI's output does not prove it.

**Fix.** The cheaper of the last two scans counts. The tests also collect and freeze their garbage before each test, since a worker's heap made collections that long.

**Test.** `test_one_costly_look_at_the_processes_does_not_put_off_the_next`.
