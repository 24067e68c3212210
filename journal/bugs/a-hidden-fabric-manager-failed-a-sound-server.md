# A hidden fabric manager failed a sound server

**Found by** an independent test of guests, in a PID namespace and under `hidepid`.

**Cause.** A visible `/proc/1` was taken as proof that all processes are visible.

**Fix.** Its absence counts only where the kernel's own threads can be read. Elsewhere the check goes by the GPUs' fabric state alone.

**Test.** `tests/agent/checks/test_hidden_fabric_manager.py`.
