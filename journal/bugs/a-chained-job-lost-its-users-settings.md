# A chained job lost its user's settings

**Found by** an independent test of the clients.

**Cause.** Inside a job, `PMIX_MCA_*` and `HOCKET_SAVE_EVERY_S` were dropped by their names, since Hocket may have set them.

**Fix.** Those that the job was itself submitted with are kept. Only a batch job has that list.

**Test.** `tests/client/test_settings_in_a_chain.py`.
