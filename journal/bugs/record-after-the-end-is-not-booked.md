# A record that came after its job's end was not booked

**Found by** the outside check, in most long runs.

**How it showed.** A task ran on behind a cut, its server was fenced, and its job finished. It paid 7.2 s for 13.9, though the server came back with its record.

**The cause.** A finished job's record never changes, and the list of awaited tasks was dropped with it. A restore dropped those lists too.

**The fix.** The list goes to the fenced servers' records, and the user pays the rest as late hours. Lists outlast a restore.

**Its cost.** A user's booked hours can exceed the sum of their jobs' charges. `late_accelerator_hours` and `late_core_hours` give the difference.

**The test.** `test_a_fenced_server_s_record_is_booked_once_and_by_its_dates` in `tests/scheduler/history/test_corrections.py`.
