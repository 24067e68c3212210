# The audit stopped once its folder was removed

**How it showed.** An independent test of the servers removed the data folder of a running agent.

**The cause.** The agent kept writing to the deleted file.

**The fix.** It begins the file again if its path is gone.

**The test.** `test_the_audit_goes_on_after_its_folder_was_removed` in `tests/agent/test_records_and_settings.py`.
