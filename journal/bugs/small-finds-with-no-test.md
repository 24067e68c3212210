# Small finds that have no test yet (open)

Independent tests of the clients, the operator's tools and the fixes met these beside their main finds. No fix was tried, and none has a test.

| how it shows | the cause |
| --- | --- |
| A `DataFrame` or a `DictConfig` that hooks save resumes as the first rank's, as in 0.3, and the log does not say so. | Not traced. |
| `--workdir sub --image in.sif` fails as it starts. `--image toy.sif` is refused in a folder with a space, and with a key that 0.3 sent. | Since [it names a file](image-file-is-taken-for-a-name.md), the client makes it absolute, from the caller's folder. |
| A client loses the message of an error with a later release's code. A patched client showed it. | `_problem` in `client/endpoint.py` takes only the codes that it knows. |
| A job of one process that a job of two submits has `OMP_NUM_THREADS=1`. | It inherits Hocket's value as if it were the user's. |
| After a restore, a job that 0.3 started, or one that was cancelled since the backup, ends at the restore's date. The second is shown as failed. Each was seen once. | Not traced. |
