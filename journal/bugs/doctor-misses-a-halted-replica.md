# `hocket doctor` passed a replica that served nothing

**How it showed.** With only a replica's credentials it looked at the store's members, which vote even then. A rolling restart by
the runbook would have gone on to the next replica. An independent tester of the operator's tools suspected it.

**The fix.** It asks `/readyz` of each replica whose credentials it has.

**The test.** `tests/cli/test_doctor.py`.
