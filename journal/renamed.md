# Renamed things

Before version 0.2.0 the code was laid out anew and given the field's usual words. The
[journal](.) was left as it was written, so its older pages use the names on the left.

| was | is |
| --- | --- |
| rank (a job's part on one server) | task |
| rank (that server's number in the job), the option `--rank` | node rank, `--node-rank` |
| keeper | shim |
| warden | reaper |
| mark | tag |
| stray | orphan |
| disband | partial release |
| porter, staff, crowd | proxy, proxy pool, rate limiter |
| trunk, tunnel | mux, stream |
| door | authenticator |
| mirror | log follower |
| applier | validator |
| thrift, census | interning, server counters |
| witness (of a job with no gate) | representative |
| roll, pledge, found, founder (of the store) | proposal, promise, bootstrap, seeder |
| upkeep | maintenance |
| ballast, pests, pretence (in tests and benchmarks) | filler, abusive clients, fake jobs |
| `Outcome` | `ExitRecord`, `PlannerReply` and `TxnResult` |
| `Replica` in the client, and in the site's settings | `Endpoint`, and `ReplicaAddress` |

| was in `src/hocket` | is in |
| --- | --- |
| `scheduler/store/`, `scheduler/store/member/` | `store/`, `store/managed/` |
| `scheduler/porters/` | `scheduler/transport/` |
| other files of `scheduler/` and `agent/` | [their](../CONTRIBUTING.md#where-things-are) new [folders](../CONTRIBUTING.md#where-things-are) |
| `site/kinship.py` | `site/prctl.py` |
