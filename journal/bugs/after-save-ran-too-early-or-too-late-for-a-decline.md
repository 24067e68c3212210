# `--after-save` copied open archives, or could not decline beside a service

**Found by** an independent test of stops. A `saved` stop left Parquet and gzip copies that could not be read. And beside a program with a handler, a copy to a full disk ended the job.

**Cause.** The command ran once: either while the stop could be declined, or after everything had closed its files. Nothing can be closed while the job may still train on.

**Fix.** With parked trainers it always runs before the answer. It runs again at the end if an archive was open, or a compressor or a service was running. Compressors are awaited first.

**Cost.** Those jobs copy twice.

**Tests.** `test_archives_are_closed_before_the_last_copy` and the next, in `tests/agent/shim/test_after_save.py`.
