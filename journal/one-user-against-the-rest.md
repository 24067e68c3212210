# One user against the rest

Four scripts showed an ordinary user harming others at 140f085. Each had a limit in its way that
measured the wrong thing.

## Floods

The limit was 64 requests of a user in service at once. It did not cover `/openapi.json`, `/metrics`,
the dashboard's files or unknown paths. Moving those inside would not have been enough: a handler that
never waits takes and returns its place in one step, so that limit never holds it back.

- **Cache the OpenAPI document.** Done, but it mends one route.
- **Limit requests a second.** A request costs from 0.1 ms to tens of ms, by route and by the size of
  the cluster, so each route would need a weight, and a new route a new guess. Not built.
- **Charge processor time.** Chosen. One middleware times every stretch that a request spends on the
  thread, and a caller over a quarter of it waits. Reading the thread's clock takes 0.5 µs.

That failed on a replica that got less than a quarter of a processor, so
[elapsed time is now charged](fault-testing.md#an-independent-check-of-stops-fencing-and-vouching).

What is left: four users who flood together still fill the thread, and TLS is limited only in bytes.

## `why`

Every question, even one that had timed out, was answered inside the planner's round, before its
decisions came back. Now the planner gets one question at a time, after its decisions are in the log,
and then rests from them four times as long. So a start waits for at most the one answer that had
already begun. Answering from a fork of the planner would remove that too, at the price of a fork for
each question. Not built.

## Fences

A fence went through if the agent did not answer a probe in 0.5 s, and the probe queued behind log
pages. The mistake was to take a slow answer as evidence. Now the state machine refuses a fence unless
the log shows the server as silent, in the same silence that the replica had watched for 6 s. The probe
remains only to refuse quickly. And each user gets one log read at a time to a server, because enough of
them could otherwise delay an agent's pings, or overflow its connection, and so make it silent.

## History

The oldest finished job went first, whoever owned it. Now it is the oldest of the user who has most.
A fixed share for each user would forget a busy user's jobs while the history was nearly empty.

## Figures

Three replicas and real agents on loopback, on a machine that was busy with other work.

| one user | at 140f085 | now | runs of each |
| --- | --- | --- | --- |
| floods `/openapi.json` from 6,000 connections | 4, 11 and 8 elections; another's submission takes 7 s, or is unknown after 15 | no election; the slowest submission takes 0.4, 1.1 and 0.7 s | 3 |
| asks `why` of 60,000 waiting jobs | another's start takes 15 to 24 s, until the planner is killed as hung | 0.1 to 0.4 s, against 0.1 to 0.2 with no flood | 1 |
| reads a log 40 times at once | a live server is fenced | the fence is refused | 3 |
| submits and cancels 1,210 bulky jobs | another's finished job is gone | it is kept | 3 |

The scale run's check of P10 could not fail, since no disk is lost in that run. The claim is removed.
