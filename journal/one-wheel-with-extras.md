# One wheel, with extras

## The problem

The wheel took 464 MB and pulled NumPy, Numba and Matplotlib into every training environment, where they
can clash with the user's own. Deploying meant `make setup`, which put 786 MB on every server.

## The options

- **Several distributions** (`hocket-gate`, `hocket-agent`, ...). Each needs its own build and release,
  and their versions can be mixed. It would save only Hocket's own code, which is 6 MB. Not tried.
- **One wheel whose default is the command line**, with `--no-deps` for the gate. But a project that
  lists `hocket` among its requirements cannot say `--no-deps`.
- **One wheel with no dependencies, and extras.** Chosen. The price is that the `hocket` command is on
  the `PATH` before it can run, so its entry point needs only the standard library and names the extra.

[The sizes](../docs/installing.md) are 6, 32, 64, 358 and 467 MB. Import-linter keeps heavy libraries out
of the gate, the client and the agent, and a test runs a cluster with each part in its own environment.

The extra is chosen by the command, and not by the package that is missing: `hocket scheduler` first
misses uvloop, for which the `agent` extra would be the wrong advice.

## The same versions for every Python

mypy failed on Python 3.12 and 3.13. The cause was not Python: the lock file gave them a newer NumPy, with
other type stubs. Mending the seven complaints would have held only until the next change that was
checked on 3.11 alone, so the lock file now has one version of each package.
