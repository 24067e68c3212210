# mpirun beside torchrun runs on each server (open)

**How it showed.** In `mpirun ./prepare; torchrun train.py` both servers did all of the first stage. An independent test of the clients found it.

**The cause.** torchrun needs the script on each server, and mpirun needs it once.

**The fix.** None. Running it once leaves torchrun without peers. Refusing it breaks scripts that choose between the two and take torchrun, which run right under 0.3.
Refusing only scripts with no branch fails too. `mpirun -np 4 ./prepare` must run on each server if it fills a local disk, and once if it fills a shared one.
The two scripts have the same text and the same processes, and the first runs right under 0.3.

**The test.** `test_mpirun_beside_torchrun_is_not_started_on_each_server` in `tests/client/test_scripts.py` is expected to fail.
