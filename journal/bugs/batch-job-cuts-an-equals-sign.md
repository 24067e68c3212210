# `batch_job` dropped a value's last equals sign

**How it showed.** A setting in base64 arrived one letter short. An independent test of the clients found it.

**The cause.** The sign was taken off every word, to make switches of empty values.

**The fix.** It is left out only if the value is empty.

**The test.** `test_a_value_from_python_keeps_its_last_equals_sign` in `tests/slurm/test_running_scripts.py`.
