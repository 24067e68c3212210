# A flipped bit in the history's schema never mended

An independent test of the operator's tools found it. A schema that still parses gives an ordinary error, so the file was never set aside.
Now it is compared with a fresh one when the file is opened for writing.

`tests/scheduler/history/test_coming_back.py`: `test_a_flipped_bit_in_the_schema_is_damage`.
