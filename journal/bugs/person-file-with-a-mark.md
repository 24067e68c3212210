# A `person` file with a byte order mark named nobody

**How it showed.** Every command said that there were no credentials. An independent test of the clients found it.

**The cause.** It was not read like the site's other files.

**The fix.** It is.

**The test.** `test_the_file_that_names_a_person_may_come_from_notepad` in `tests/site/test_authenticator.py`.
