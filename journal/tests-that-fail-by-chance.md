# A search for tests that fail by chance

About four in ten runs of CI failed on one test, a different one each time. We looked for the next ones in four ways.

| way | what it found |
| --- | --- |
| Reading for what tests share, and for races | Most of the list below. Ports did more harm than sleeps. |
| 12 workers on 8 cores of a machine with a load of 100 to 140 | One failure in the 1,772 tests of the agent, clients, dashboard, relays and lab. |
| The same, in a cgroup that was frozen for 1 s after every 3 to 6 s | Three tests of meters, the dashboard's, two cold starts, and two more that are told below. |
| The trainers' checks between epochs made always due, and never | Nothing, though when they are due depends on a measured time. |

## What changed

- **The tests of a job's port** took theirs from the worker's process id, and workers' ids are close. With ids 3 apart, two failed in each of three runs. Each now claims 500 ports.
- **`srun torchrun`** took port 20001 on every address, which lies in one worker's share. Both tests of PyTorch under `srun` now have a network of their own.
- **The bare shutdown** is an expected failure, so its bug must show. Its seed let the shims run at once, so a trainer had to win a race. They are now 10 s late, in that schedule alone.
- **A job that waits for a disk** was cancelled during a try of its start, which has another text than between two. The order is now forced.
- **A meter** was judged by one report of a real clock. One test now has a simulated clock. Two in labs need most of at least three reports to be right.
- **The dashboard's jobs** had to take turns for minutes, with loops of 400 ms. Under the freezes they stopped. Their loops are now 4 s.
- **The history's benchmark** gave the store's first start the time of one call. It now waits for it.
- **Hypothesis** drew new examples in each run of some tests. All now have fixed ones.
- Three tests needed something to happen within 1 or 2 s. One now has a made-up clock, one a patient client for its status, and one sets its limit once its trap is set.
- Two small bugs: [a first loop](bugs/first-loop-of-a-faster-process.md) and [a lab's ports](bugs/lab-replica-on-a-jobs-port.md).

## The test of taking turns

It had failed in CI after 120 s. We got the same failure by pausing the first job for 2.5 s in one burst, after its plan had come and before the second job looped.
That is more than the four loops that the planner lets turns cost, so it let the job run free for 512 loops, which is 205 s. With loops of 4 s, pauses of 2.5 and 8 s did no harm.

## What is left

- `test_the_promises_hold` failed once under the freezes: no job ran for 33 s after a blackout, where 30 are allowed. Making the store's seed took 9 s of that. This is the known slow cold start, and the limit stays.
- Regular freezes look like a loop to a meter, and one test in a lab then learned no profile in 120 s. A replica also shed no agents, probably since that needs 5 s of calm. Neither test is changed.
- Under the freezes the tiny benchmark of failures had one answer after 9 s, which is too late. It was not traced.
- The recipes' tests still stop at random steps, which they print.
