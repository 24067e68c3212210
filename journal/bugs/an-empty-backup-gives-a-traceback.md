# An empty backup gave a traceback

An independent test of the operator's tools found it. The check read a negative number of bytes. It now reads none, and the checksum is
wrong.

`tests/scheduler/history/test_coming_back.py`: `test_an_empty_file_is_no_backup`.
