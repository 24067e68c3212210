# A job gets its submitter's environment

`hocket submit -- python train.py` ran the agent's Python, without `NCCL_*`. A batch job had the whole login, but `status --json`
showed it, tokens included, and the scheduler kept it for a week.

| question | rejected | chosen |
| --- | --- | --- |
| What is secret? | Guessing by names such as `*_TOKEN` misses some | All of `login_env`. `--env NAME` only marks one of those as set on purpose |
| Is a key's second submission the same job? | The client read the first job's variables back, which it no longer can. Ignoring them would hide a changed setting | A digest of the named variables, and of a batch job's settings. It has 32 bits, and is not shown |
| Which `SLURM_` variables pass? | None did, so a user's `SLURM_LOGS` was lost | All, but for Slurm's own output variables inside a job |
| The agent's disk | Deleting the record later leaves it after a crash | The record is written without the environment |

It costs room in the queue: each variable counts 120 bytes and its text, so a login of 80 variables makes a job about ten times larger.
That made the queue refuse an array of 10,000, so an array now keeps one copy for all its elements. Doing so for separate jobs has not been built.
