# `hocket doctor` tried the power command on a removed server

**How it showed.** It reported a problem, since that server's controller was gone, and never tried a server that had been added. An independent tester of the
operator's tools found it.

**The cause.** It took the names from the cluster file, which is read only at the first start.

**The fix.** It asks the scheduler. Without a person's credentials or an answer it still goes by the file, and then says that the server may have been removed.

**The test.** `test_it_tries_the_power_command_on_the_servers_that_there_are_now` in `tests/cli/test_doctor.py`.
