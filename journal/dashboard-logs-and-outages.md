# The dashboard's logs, and what it says in an outage

Each fault below was first shown by a test in Chromium, in `tests/web`. Nothing here was timed.

## "admin has sent too many requests"

With two of three replicas paused, the overview said this. The page sends few requests, so the rate was not the cause.
A caller may have one survey in service. The overview asks for two at once, the first waits 4.5 s for the store, and the second
is refused after waiting 1 s for its place. The same held for a third large submission, and for a 65th request of any kind.

| option | verdict |
| --- | --- |
| The page asks for one survey at a time | Two tabs, or a tab and a command, meet it again. |
| Wait for the store before taking the place | Every survey would read the store twice, and submissions are not helped. |
| Ask whether the replica is `ready` | That turns false only after 5 s, so the first refusals stay wrong. |
| The refusal says why the request waited | Chosen. Only an overdrawn caller is blamed. If reads of the store have had no answer for half the wait, it is `unavailable`. Otherwise the replica is "still busy". |

The same test found that the client lost the reason too. Its last try is cut short by the deadline, and that "no answer in time"
replaced what the replica had said before. Such a try now replaces nothing.

## The log

The page fetched the last 32 KiB at each refresh, and waited for it. So the text slid under the reader. A paused server cost each
load 3 s, after which the page took itself for costly and rested ten times as long.

| option | verdict |
| --- | --- |
| Fetch the whole log | 64 MiB is 512 requests, and too much text to lay out. |
| Numbered pages, with the offset in the address | Simple, but the last page still slides, and a traceback is cut at a page's edge. |
| A bounded stretch that the reader moves, in a card that reads by itself | Chosen. |

Two other things moved the text. `render` matched children by position, so a card that appeared above the log, as Outages does,
gave the log a new element. A child that is left out now keeps its place. And a restart replaced the attempt that was being read.

Earlier attempts need a new route, `attempts`. They may have run on other servers, and a restore makes their numbers leap, so the page cannot count from 1.

## Times

The scheduler's sentences are in UTC, and the page's own times were local and unlabelled. Showing all in UTC is the least code, but
few people think in it. So the page converts the times in those sentences, and names the zone each time. A sentence that it misses still says UTC.

## Long text

`overflow-wrap: anywhere` on every cell would let a narrow table break every word. Only a cell with a word of 17 letters or more gets it.
Wrapping cannot fit twelve columns on a phone, so the column of Cancel buttons also sticks to the right edge.

## Left as it was

Goodput counts free servers in maintenance as idle, and a pool's free accelerators include them. Both come from counters that know nothing of the calendar.
