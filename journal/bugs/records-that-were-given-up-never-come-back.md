# Records that were given up never came back

An independent test of the operator's tools found it. After `give-up-history`, `restore-history` said that the history was whole, and the
jobs stayed unknown. Nothing ever removed a hole.

A replica whose chain is whole without a hole now proposes `RegainHistory`, and the others fetch the records. It looks after each page of a
backup, and twice a minute, for a disk that has come back. `restore-history` fails while a hole remains.

The first fix closed only whole holes. An independent test showed that a nightly backup, which has only the older records, then brought back none.
A hole now also shrinks, to the records that `give-up-history` would give up today.

`tests/scheduler/history/test_coming_back.py`: `test_records_that_were_given_up_come_back_from_a_backup`.
