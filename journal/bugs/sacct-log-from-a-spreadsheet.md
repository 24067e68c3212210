# A sacct log that a spreadsheet had saved was read as seconds

An independent test of the clients found it. Four days were imported as four seconds, since only the reader of CSV looked for such numbers.
Both readers now share that refusal, and a fraction under `Elapsed` is unreadable.

`tests/sim/test_import.py`: `test_accounts_in_a_spreadsheets_numbers_are_refused`.
