# What the client may say, and how long it waits

## The problem

A submission must end as acknowledged, refused or unknown, and a refused one must never run. The client
also retries across replicas by itself. These two pull against each other.

Say the first try reaches a replica, which commits the job and dies before it answers. The second try
gets "the store is full" from another replica. That refusal is true of the second try. If the client
passes it on, the user is told that a job was refused, and the job runs.

## What a try can know

| what happened | what is known |
| --- | --- |
| no connection, or no TLS handshake | nothing was sent |
| a reply with any code but `unknown` | this try changed nothing |
| sent, then a timeout, a dropped connection or `unknown` | it may take effect, at any later time |

After one try of the third kind, only an acknowledgement settles the call. Every other ending is
reported as unknown, with the key.

Two other rules were considered.

- **Trust some refusals after a doubt**, such as "this job could never fit". But a server can be added
  before the first try lands. Telling safe refusals from unsafe ones needs a proof for each code, again
  whenever a code is added. The gain is a better word in a rare case, so every refusal is distrusted.
- **Look the key up, and say "refused" if no job has it.** The first try may still be on its way to the
  store. A read cannot rule that out.

A connection kept from an earlier call may have been closed since. Sending on it would turn a plain
"nothing is listening" into "unknown". So the client first checks that the other end has not hung up.

A handover is the one call that is not repeated after a doubt, since a second would move the lead again.

## A try that lands after the call has succeeded

A submission has a key, so its late try finds its own job. Other changes had none. We thought them safe
to repeat, since setting a thing twice leaves it set. But an operator undrains a server, the first try
hangs in a paused replica, and the second succeeds. She then drains it, and is told so. The first try
lands, and jobs are placed on a server that she is about to switch off.

We had noticed this and left it. An independent check then made it happen on a real cluster, by parting
two replicas for 3 s. Two jobs started on the drained server, and a quota of 5 went back to 15.

- **No retry after a doubt,** as for a handover. Then every paused replica makes an operator's command
  fail, and she repeats it by hand, with the same race.
- **A deadline in the request.** It rests on the client's clock, and no promise may.
- **Read first, and change only if the setting is still as read.** Every setting would need a version,
  and every change another round trip. And drained, undrained and drained again must not look unchanged.
- **One key for all the tries of a call,** remembered in the log with its answer (chosen, b8401a0). It is
  one wrapper around any command. A retry of adding a server now also succeeds, where it used to end as
  unknown.

The memory must be bounded, so the rule is not absolute: a try that outwaits 10,000 other changes can
still land. The same check saw that a user could send that many switches of timing in seconds, so
operators' keys are kept apart (2d696a7).

## How long to wait for one replica

A replica answers within 5 s, so the plain choice is to wait 6 s. But a paused replica keeps its
connections open, and then the user waits all 6 s although the others are well.

Seconds from `submit` to its acknowledgement, when the replica that the client is connected to has just
been paused. Three replicas in the lab, three runs each:

| first wait | a follower paused | the leader paused |
| --- | --- | --- |
| 6 s | 6.02, 6.02, 6.03 | 6.02, 6.02, 6.03 |
| 1.5 s, doubling each round up to 6 s (chosen at first) | 1.52, 1.52, 1.52 | 1.52, 1.52, 1.52 |

The cost: when every replica takes over 1.5 s, clients send each request up to three times in the first
round, and some answers that would have been refusals become unknown. The doubling ends that by the
third round. With two of three replicas paused, `hocket submit` gave up after 15.7 and 15.9 s.

At 12,000 servers that cost showed. A failover takes about 2 s, so every waiting client left a healthy
replica and shook hands with another. The first wait is [now 2.5 s](porters.md).

## A mistake found by hand

`hocket link degraded rack0:spine0 --gbps nan` put the link back to full capacity. msgspec writes NaN as
`null`, and `null` there means "as built". The client now refuses any number that JSON cannot hold.
