# Half a record crashed the fault run

The fault run found it, with seed 301055. A probe was killed in a write, the next record followed on the same line, and nothing was judged.

Each record now begins with a tab, which JSON never holds, and the reader drops what is before the last tab of a line. Skipping lines that
do not parse was rejected: it would lose the whole record after the fragment, and hide any other garbage.

`tests/faults/test_records.py`.
