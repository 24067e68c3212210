# An agent removed an operator's folders beside its data folder

**How it showed.** With `--data NAME`, the folders `NAME-containers/pytorch-2.1` and `NAME-containers/24.10` were gone after the agent's start,
on a site that ran no containers. An independent tester of [that fix](container-dies-with-the-data-folder.md) found it.

**The cause.** Anything there with a name like `JOB.ATTEMPT` was taken for the container of a task whose record was lost.

**The fix.** The agent marks that folder with a file, `.hocket`, before it first uses it. It leaves alone one that holds other files and
no mark, and keeps containers inside its data folder instead. That costs nothing elsewhere.

**The tests** are in `tests/agent/executor/test_container_folders.py`.
