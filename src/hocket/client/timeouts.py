"""Every timeout and retry interval of the client, in seconds."""

from hocket.model import routes

# One call
WITHIN_S = 15.0  # for all its tries together, unless the caller says otherwise
CONNECT_WITHIN_S = 1.0  # to connect to one replica
FIRST_TRY_S = 2.5  # outlasts a failover, and is what a paused replica costs; it doubles
LONGEST_TRY_S = routes.ANSWER_WITHIN_S + 1
FIRST_PAUSE_S = 0.1  # between rounds of tries; it doubles
LONGEST_PAUSE_S = 0.8
RECHECK_S = 5.0  # for so long, new keys name the last restore without asking for it again

# Waiting for a job, or following its log
FIRST_POLL_S = 0.05
LONGEST_POLL_S = 1.0
OUTAGE_S = 600.0  # how long a wait outlasts a scheduler that cannot be reached

# Steps
STEP_RETRY_S = 10.0  # for one request, which is then made again
STEP_LAST_WORDS_S = 120.0  # from the first message of a collective's timeout to the task's exit
STEP_END_S = 3.0  # for the request that ends a step
STEP_FORWARD_S = 0.05  # between looks for new steps that have missed a signal
STEP_NEWS_S = 0.1  # before the job's first shim is told again what became of a step
STEP_FULL_S = 0.25  # the longest pause before input that was not taken is sent again
TWICE_WITHIN_S = 1.0  # a second Ctrl-C so soon hangs up a step that has no terminal
QUIET_WAIT_S = 2.0  # before a person is told that their job is queued
