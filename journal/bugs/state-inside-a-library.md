# Under Lightning and the Trainer, a stop loses state inside a library's object (partly open)

**How it showed.** An independent tester of the callbacks found that a run ended with other weights after a stop if it had moved an
`itertools.count`, changed one of its own objects in a container of over 256 items, or set an attribute of a parameter behind a flag.
A review found more of the kind, marked below.

**The cause.** It was in no checkpoint, and not among [the attributes that a stop saves](state-that-a-stop-did-not-see.md).

| what training changed | now |
| --- | --- |
| an attribute that the script's code assigns on a library's object, such as a parameter or a configuration | saved |
| a library's object with a `load_state_dict`, such as a scaler or an average of weights (the review) | saved; an optimizer that the framework does not know is refused by name |
| an own object that each epoch's start makes, one with `__slots__`, or one in an `OrderedDict` or a `deque` (the review) | saved |
| an iterator, such as a count, a cycle, a generator or a second loader's | refused by name, if it has moved |
| an own object in a large or deep container | refused by name |
| anything unsaved that an epoch's start made and a step then changed (the review) | refused by name |
| a context such as `torch.autocast`, which was taken for an open file and dropped (the review) | refused by name |

Some of these refusals [hit ordinary scripts, and were since narrowed](new-refusals-hit-ordinary-scripts.md).

**What it cost.** An iterator or a list of objects that serves only for logging is refused until it is `trusted`. Each of an epoch's
passes looks at the fields of the objects in large containers, at a sample if they may be data, and the survey is made twice more.

**What stays, and why no rule mends it.** Each is a pair of scripts that look alike from outside and need opposite acts.

- *What a library's object changes in itself.* One script puts its losses in a `queue.Queue` from which a thread prints them; another
  takes its next scale from that queue. Refusing both refuses every run that has a logger or a client. Restoring both gives a
  new process the old one's buffers and connections.
- *What a flag stands for.* Behind `if not done: done = True`, one script prints a message, one halves its weights, and one changes a
  library's global setting. The second needs the flag restored, the third needs it reset, and refusing, which was tried, hit the first.
  A setting made at a fixed step needs no flag at all.
- *Large data.* A row that fills an empty field looks like a cache, and is let pass. Beyond 4,096 rows or 16 million numbers a sample is
  compared, as it is of a container or an array in such a row. That is a choice of cost: to compare all of it could take longer than the epoch.

**The tests.** `tests/gate/test_state_outside_checkpoints.py`. Its `test_a_stop_keeps_what_a_library_s_object_changes_in_itself` is expected to
fail, as is `test_what_a_flag_stands_for_is_not_lost_in_silence` in `test_scripts_that_set_up_late.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_scripts_that_set_up_late.py` and `test_state_outside_checkpoints.py`.
