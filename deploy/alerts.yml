# Each "runbook" names a heading in docs/runbook.md.
groups:
  - name: hocket
    rules:
      - alert: HocketIsDown
        expr: absent(hocket_ready == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No replica takes submissions. Running jobs carry on.
          runbook: Nothing can be submitted
      - alert: HocketStoreIsFull
        expr: max(hocket_store_full) == 1
        labels: {severity: page}
        annotations:
          summary: The store refuses every change.
          runbook: The store or its disk is full
      - alert: HocketHistoryIsIncomplete
        expr: hocket_history_whole == 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: A replica is no copy of the history. `hocket doctor` says why.
          runbook: The store or its disk is full
      - alert: HocketReplicaIsDown
        expr: up{job="hocket"} == 0 or hocket_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or cut off."
          runbook: A replica is down
      - alert: HocketRelayIsDown
        expr: max by (relay) (hocket_relay_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.relay }} is down or cut off. `hocket doctor` says which."
          runbook: A relay is down
      - alert: HocketReplicaDiverged
        expr: hocket_divergences_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "The state of {{ $labels.instance }} has differed from the other replicas'."
          runbook: A replica has diverged
      - alert: HocketEntryWasVoided
        expr: max(hocket_bars) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A command met a bug, and its like are refused. `hocket doctor` says which."
          runbook: An entry was voided
      - alert: HocketStoreMemberIsOut
        expr: hocket_store_member_votes == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Store member {{ $labels.member }} does not vote.
          runbook: A replica is down
      - alert: HocketStoreIsFilling
        expr: hocket_store_member_quota_ratio > 0.75
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Store member {{ $labels.member }} is near its quota.
          runbook: The store or its disk is full
      - alert: HocketPlannerIsFailing
        expr: max(hocket_planner_failing) == 1
        labels: {severity: ticket}
        annotations:
          summary: The planner keeps dying or has not loaded, so jobs are placed by best-fit and not timed.
          runbook: Bursts collide
      - alert: HocketLeaderKeepsChanging
        expr: max(changes(hocket_epoch[15m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: Leadership has changed {{ $value }} times in 15 minutes.
          runbook: The leader keeps changing
      - alert: HocketAnswersSlowly
        expr: >-
          histogram_quantile(0.99,
          sum by (le) (rate(hocket_request_seconds_bucket{route="POST /v1/jobs"}[5m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Submissions take more than a second.
          runbook: The leader keeps changing
      - alert: HocketServersAreSilent
        expr: max(hocket_servers{state="silent"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers are silent, and their slots stay reserved."
          runbook: A server is silent
      - alert: HocketServersAreUnready
        expr: max(hocket_servers{state="unready"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers cannot start jobs."
          runbook: A server is unready
      - alert: HocketLinkIsBad
        expr: max by (link) (hocket_bad_link_bits_per_second) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The link {{ $labels.link }} is slow, or drops packets."
          runbook: Bursts collide
      - alert: HocketJobsAreHung
        expr: max(hocket_hung_jobs) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} jobs hold their servers and have stopped looping."
          runbook: A job is hung
      - alert: HocketJobIsIdle
        expr: max by (job_id) (hocket_job_unused_accelerators) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Job {{ $labels.job_id }} holds {{ $value }} accelerators that it does not use."
          runbook: A job is hung
      - alert: HocketFinishedJobsAreUntold
        expr: max(hocket_finished_job_command_trouble) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The finished_job_command fails or lags. `hocket doctor` says how.
          runbook: Finished jobs go untold
      - alert: HocketJobsAreHeld
        expr: max(hocket_restored_jobs) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} jobs wait for an operator after a restore."
          runbook: After a restore or a recovery
      - alert: HocketClockIsOff
        expr: max(hocket_clock_error_seconds) > 0.005
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A server's clock is {{ $value | humanizeDuration }} off.
          runbook: Bursts collide
      - alert: HocketBurstsCollide
        expr: avg(hocket_accelerator_time_ratio{use="collisions"}) > 0.05
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Collisions cost {{ $value | humanizePercentage }} of the cluster.
          runbook: Bursts collide
