# What a job uses

Nobody could find a job that held GPUs and did not use them: it was "not measured", like one that loads. The aim was to name a sleeper within
5 minutes, and a job that uses 1 GPU of 8, but not one that loads or compiles, at next to no cost for 100,000 servers.

## The rule

| rule | what it gets wrong |
| --- | --- |
| No kernel for 3 minutes | Every load, compilation and long save |
| That, and quiet processors | 1 of 8, whose processors are busy; and a day of preprocessing on 8 GPUs |
| Mean use under some share | It needs a threshold that fits inference, notebooks and small models alike |
| **That, unless the task prepares: it is busy while none of its GPUs works, for up to an hour** | A compilation of over an hour is named. A collective that spins is not, but it counts as hung |

These were weighed on the cases in `test_activity.py`, and only the last was built. Its thresholds, 3% of a core and 250 KB a second, are
judgement, and were not fitted to real jobs. An idle Ray cluster probably exceeds them, and is then named after the hour.

An independent check found that one busy sample in three minutes, such as a monitor's 0.2 s of processor, hid a sleeper. Work must now get
a minute ahead of the thresholds.

A server cannot know that it waits for a peer that compiles. A first design sent a count of preparing accelerators, which would have
named such a job whenever that one report was missing, as on a replica that has just started. So a job is named only on evidence:
all its accelerators are unused, or some are seen to work. One unreadable GPU then hid a sleeper for good. It no longer does
if its neighbours are unused. A server with no readable GPU still does, since it may be the one that compiles.

Emulated accelerators show no kernels. The gate stands in for them, and any work excuses them for good. Real devices that cannot be read are
never called unused, since a program that waits for long kernels may use no processor.

## Reading NVML

| way | why not |
| --- | --- |
| NVIDIA's binding in a thread | A hung call cannot be ended, a crash takes the agent, and the open driver prevents a reset |
| **`nvidia-smi` every 2.5 s, while jobs run** | Built. Each start initializes NVML, at a cost not yet measured, and a reading covers a sixth of a second to one |
| One `nvidia-smi --loop=1` | Built first. An independent check found no word from NVIDIA that it flushes a pipe, and public scripts wrap it in `stdbuf` |

The tests use a made-up `nvidia-smi`. `bench/run gpu --only use` checks the real one.

## Carrying it

The agent decides, so a replica needs no past, and a new leader knows all that the old one did. A task reports when its verdict changes, and
else every two minutes. One of under 10 s sends nothing. Its totals go with its exit, which is in the log anyway.

`bench/run use`, one run at a load of about 50:

| | |
| --- | --- |
| sleepers on one and on two servers, with every agent restarted meanwhile | named after 188 s, and still under the next leader |
| jobs that train, compile, load at 1 MB a second, or wait for a peer that compiles | not named in 300 s |
| a report, from decoding to sharing, without its connection | 12.8 µs; 8.0 in a job of 16,384 |
| 100,000 servers with a job each | 1.1% of a core, by that cost |

Merging by job in relays would save at most that, so they only pass reports on.

## Why a listed job waits

Adding reasons to the forecast would have covered only the front of the queue, and the list shows the newest jobs. A `why` for each row is 100
questions. So `/v1/waits` asks the planner one question about a page's jobs, which gets 20 ms of its time.
