# An empty filter cancelled one's own jobs

**How it showed.** `hocket cancel --user "$WHO" --state running`, with the variable unset, cancelled the operator's
own jobs. `--name ""` cancelled all that had no name.

**The cause.** An empty user counted as none given, and stood for the caller.

**The fix.** `cancel` and `wait` refuse an empty `--user`, `--tenant` or `--name`.

**The test.** `test_an_empty_filter_is_refused`, in `tests/cli/test_filters.py`.
