# The planner follows records

## The problem

The leader's planner heard 24 kinds of fact, which handlers in 17 files sent by hand. A follower's was told the difference between old and new
records. The two disagreed. In 11 of 37 random streams the leader's went on counting a job against its quota after the job had given up its servers.
Each new feature had to remember the planner at every place that changed a record.

## Options

| design | verdict |
| --- | --- |
| Mend the drifts that were found | Not built. The next feature would bring the next. |
| Derive the 24 facts from the difference of two records | Not built. The feed would need its own picture of the planner's pending decisions, which could drift too. |
| Keep the last view of each job in the replica | Not built. It is a second copy of 100,000 requests, where the old record gives the same view for nothing. |
| Send views, which the planner compares with its own beliefs | Chosen. |

There are now four views (`JobView`, `ServerView`, `SiteView` and `RecipeLearned`) and two measurements. `Changes` names the records that an entry
replaced. The feed tells those whose view differs. It also tells every job on which the planner has decided, changed or not, and that is all there is to a
refusal: the validator does nothing, and the view undoes the decision. A briefing is a feed to which every record is new.

## What a view cannot be

- **How an attempt ended** is an event, from which the planner learns run times. The feed adds it when two records of a job differ by an attempt.
  Only a planner that leads learns from it.
- **A plan** is taken from the log only by a follower. The log cuts very long lists of pins. A leader that adopted the cut plan might find a hashed
  flow on a dead link, pin it again, and go round for ever.
- **Whether a job may be stopped** depends on other jobs of its recipe. The feed indexes stoppable jobs by recipe. Before, each failed save scanned all jobs, and
  told only the first 1,000 in the queue.
- **Stale plans** are still noted by the handlers of links and timing. That is a record of the log's, which a new leader needs.

## What went wrong

A view carries the start that the log has, which moves when a launch is late. For a job's lingering tasks, the first version took any new
end for a longer limit, and so put off a promised start. The simulated replicas caught it (P14). Now only a new limit reopens a promise.

The random stream then found that the planner of CPU jobs kept a stale request after its own start.

## Figures

`simulate` gave the same goodput to three decimals, before and after, on two sites in three modes (stops, none, and a new leader every 6 hours).

Processor time for a job's whole life, in microseconds: 2,000 jobs of 1 to 4 servers on 12,000, ten to an entry, with the real state machine and planner in
one thread. Three alternate runs, on a busy machine. The handlers still made one unread fact at each submission.

| | 0.4 | views |
| --- | --- | --- |
| `apply` | 832, 886, 927 | 797, 1,052, 993 |
| the leader's feed, with encoding | 4, 5, 5 | 88, 122, 112 |
| a follower's feed | 38, 41, 42 | 28, 40, 37 |
| the planner | 1,052, 1,139, 1,187 | 997, 1,347, 1,279 |

So the leader pays about 0.1 ms more for each job, outside `apply`. At 1,000 servers its feed took 94, so the cost does not follow the site's size.
