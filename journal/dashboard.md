# The dashboard, and what it costs at 3,000 servers

## The shape

It must load nothing from elsewhere, and stay quick with 120 racks and 1,920 links on one page.

It is plain JavaScript modules that read the same API as the command line. So there is no build step,
no second set of permissions, and nothing that a page can see and a script cannot. A framework would
have had to be kept in the repository as someone else's built file. All that we wanted of one was to
refresh a page without losing the reader's place, and that is 60 lines (`dom.js`). Text only ever goes
in as text, and the page's policy forbids anything else, so a job's name or log cannot become markup.

The token comes after the `#` of a link and is sent as a header. With no cookie, another site cannot
make the browser act for the user.

## The wrong guess

I expected the browser to be the limit, with 1,920 cells drawn every two seconds, and had a canvas in
mind as the cure. It was not needed: an open overview takes about 2% of a core in the browser.

The replica was the limit. An overview asks for all the links and then for six circles, and each of the
seven requests worked out every job's load on every link afresh. Ten people with the page open took 59%
of a core from a replica, whose event loop also acknowledges jobs.

Now all who ask within a second share one survey. The price is that the jobs on a link may be a second
old. A link that an operator has just marked is never old, and neither is a job's status.

`bench/run scale --parts dashboard`: 3,000 servers, about 5,000 jobs running and 20,000 queued, ten
overviews open on one replica. Each row is one run.

| version | a replica's core for each viewer | the browser's core |
| --- | --- | --- |
| a survey for each request (09782b2) | 5.9% | 1.9% |
| one shared survey (from 8cad337) | 0.8% | 1.7% |
| the same | 0.5% | 1.3% |
| the same | 0.4% | 1.8% |
| the same, with the seed of the third row | 1.3% | 2.5% |

The old version was run once only. The later rows also have the cheaper cluster view that the work on
scale brought in between, and I did not separate the two gains.

## How soon a page shows

In ms, from a new visitor's first request to the drawn page, with nothing cached. The median of five
openings, and the worst in brackets. The machine had 32 cores and a load average of 45 to 120, with the
browser, the replicas and 3,000 agents on eight of those cores. So these are upper bounds. One more run
did not finish in its 500 s.

| page | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| overview | 843 (3,101) | 1,522 (1,693) | 757 (849) |
| jobs | 549 (611) | 778 (1,156) | 516 (762) |
| servers | 526 (660) | 799 (1,827) | 533 (884) |
| usage | 731 (1,772) | 754 (779) | 1,155 (2,973) |
| a link | 512 (570) | 504 (593) | 858 (1,029) |
| a job | 727 (951) | 659 (825) | 1,289 (8,371) |

Run 1 also ended with 12 violations from the promise checkers, at a load average of 100 and with no
fault inflicted (seed 700324). I had kept only its last line, so I do not know which promise. Run 3 is
the same seed on later code, and had none. That does not explain the 12.

An independent check tried that seed twice on that code (b8759a0) and twice on later code, on three
cores and without the browser. While 20,000 or 30,000 jobs were submitted, and after, it paused one
replica, all three, or some of the agents, for 4 to 42 s at a time. All four runs had no violation.
A later check [found a likely cause](fault-testing.md#an-independent-check-of-what-operators-set): on a
starved machine the benchmark's own client outlasts its time, which counts against P8.

## What looking at it changed

- The map first called a link "taking turns" if all its jobs had plans. But two timed jobs from
  different groups meet by chance, like free ones. It now asks whether their periods keep step.
- A lone job whose learned rate was a hair over its link's was shown as overloading it. The map now
  allows 2%.
- At 3,000 servers, 291 links were the same red. The red now deepens with the overload.
- `why` named every link with every neighbour, which ran to four lines for a job of four servers. It now
  counts the links and names the jobs.
