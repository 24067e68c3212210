# `--after-save` passed over a failed `$(...)`, and awaited a killed job

**Found by** a second reader of the strict shell. Both were known issues.

**Cause.** `set -e` ignores a substitution in an argument. And `$!` is a parent that awaits the job, which can pass no SIGKILL on.

**Fix.** Each substitution gets a trap on ERR, which reports just the errors that `set -e` would heed. A trap on EXIT would have failed `$([ -e a ] && echo b)`. And the parent keeps a pipe to a watcher, which kills the job if that closes unannounced.

**Cost.** One more process for each job. Both need bash. A kill in the moment before the watcher has started is still missed.

An inner script keeps its own options. Handing it `-eu` would break programs that are shell scripts, as many clouds' clients are. So it, like an `eval`, is judged by its exit code.

**Tests.** `tests/agent/shim/test_strict_shell.py`.
