# A tapped script lost its default for an unset path

A test of the tap found it. The tap's folder made `LD_LIBRARY_PATH` set, so `${LD_LIBRARY_PATH:-/mine}` lost `/mine`, and other libraries could load.

**What was not done.** Naming the tap in `NCCL_PROFILER_PLUGIN` would override a profiler that an `nccl.conf` names, and does nothing for gloo.

**The fix.** The client already reads a job's scripts. If one gives either variable a default that is not empty, and the variable is unset, the job is submitted untapped.

**What it cost.** Such a job is timed only by a gate of its own. A script that the client cannot read, and `$PYTHONPATH:/x` as a name for the current folder, are not mended.

**The tests.** `tests/client/test_defaults_for_paths.py`, and `test_a_script_s_default_for_an_unset_path_is_kept` in `tests/end_to_end/test_tap.py`.
