# When a server has room

## The problem

Filling 40,000 servers, the planner started only 100 to 180 small jobs a second. Before each start it reviews the promise to the first job.
In a profile, 36% went to working out from every slot's limit when each server has room, and 11% to choosing the nth of those times.

## Options

| option | result |
| --- | --- |
| Review the promise once a call | Not built. A later start of that call could break it. |
| Keep the times sorted | Not built. Exclusions, islands, segments and the calendar each need their own subset. |
| Keep each server's time, for each number of slots, and work out only those of changed servers | **Chosen.** 3.9 s of the profile's 10.8 became under 0.12. |
| Skip the selection if enough servers share the soonest time | **Chosen.** 1.2 s became under 0.2. |

## Figures

`bench/large_planner.py`'s site of two tiers was three quarters full, and 4,000 jobs of 1 to 48 accelerators were queued, most of one.
This is processor time, in three alternate runs at a load of over 100. Every decision was the same before and after.

| ms a start | before | after |
| --- | --- | --- |
| 12,000 servers | 0.92, 0.78, 0.62 | 0.39, 0.42, 0.27 |
| 40,000 | 1.98, 2.23, 1.97 | 0.55, 0.63, 0.53 |
| 100,000 | 4.36, 4.62, 3.92 | 1.05, 1.01, 0.77 |

**A start still grows with the site,** by about 7 ns a server where it was 40. The promise copies and masks one array, and `Placer.holes`
surveys every server. The real site of 40,000 was not filled again.

Those jobs report no loops. With reports, 15% of the planner's time went to joining a job's last 24. Three passes in place of eight
take 8.5, 14.6 and 8.8 µs, against 23.2, 20.4 and 19.1, for the same result.
