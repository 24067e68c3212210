# A quick CI, and a fault run in waves

## CI

It took 34 minutes on 32 cores: tools, then the quick tests by file, then the slow ones, on at most 8 workers. The tests
used 159 minutes of processor time, so the floor was about 5 minutes.

| step | what it showed |
| --- | --- |
| Both suites side by side, on 24 and 16 workers | The quick one took 6.5 minutes. The slow one was 93% done by then, and took 18, since the scale benchmark's tiny run began late and ran its four parts in turn. |
| Each of those parts as a test of its own | The longest takes about 5 minutes. |
| Tools installed with `make --jobs` | 2 minutes, where they took 3.8. The first figure is with Debian's packages already there. |
| One pool, the longest first, by `tests/durations.json` | Not measured by itself. Only quick tests that share a module's fixture stay on one worker. |

Two pools would have needed separate ranges of ports, and one would idle while the other finished. There are three workers to four
cores, since many tests start a cluster. No other number was tried.

## The fault run

Its 17 clusters need about 76 cores, so on 32 its deadlines measured the machine. It now starts a cluster whenever there are 4.5 cores for
one. Fixed waves would wait for each wave's slowest. `--at-once 17` is the overloaded run, which must still break no promise of safety.
