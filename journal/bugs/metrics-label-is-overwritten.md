# Prometheus overwrote the label of two metrics

An independent test against other programs' habits found it. The metrics of a job's outages named it by `job`, which the scraper sets. They now use `job_id`, as the other metric of jobs does.

`tests/scheduler/api/test_metrics.py` looks for the label.
