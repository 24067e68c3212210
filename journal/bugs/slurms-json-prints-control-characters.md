# Slurm's `--json` printed another user's control characters

**Found by** an independent test of users' rights, with U+009B and U+202E in a job's name.

**Cause.** Three places printed JSON, and only one escaped what msgspec leaves alone. `hocket logs --json` had the same mistake.

**Fix.** All three use `model/printed_json.py`. The text reads back the same.

**Tests.** `tests/cli/test_json_is_printable.py`.
