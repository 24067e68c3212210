# One lost record leaves the whole history without a backup

An independent test of the operator's tools found that each backup failed while a gap was neither mended nor given up. It kept only the
store, so all later records had no backup. By reading, another found that a backup was "saved and checked", and a history "whole", though a
script was lacking. An error that was not JSON gave a traceback, and a backup onto a folder failed only at its end.

The backup still fails at a gap, but keeps what it has copied in `FILE.partial`. It says how many scripts it lacks, and succeeds, since a
script that is lost for good would otherwise fail a year of backups. `restore-history` fails while one is lacking. A lacking script also
kept given-up records from coming back, and no longer does.

`tests/scheduler/history/test_coming_back.py` and the test of a damaged script in `test_damage.py` show these, but for the traceback and the
last.
