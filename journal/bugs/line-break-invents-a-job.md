# A line break in a CSV cell invented a job

An independent test with odd input found it. The rest of the row read as a job of 1970, and so ended the quoted cell.
Now the lines of the two quotes are separate rows only if each has all the columns.

`tests/sim/test_import.py`: `test_a_line_break_in_any_column_makes_no_row`.
