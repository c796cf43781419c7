# Prometheus alert rules for hubfleet. Give each fleet its own job, with a name that starts with "hubfleet".
# docs/runbooks.md says what to do about each alert. The times assume rounds of at most 10 minutes.
groups:
  - name: hubfleet-promises
    rules:
      # count_values copies each peer's round into a label, by which the fingerprints are then grouped.
      - record: instance_round:hubfleet_model_fingerprint
        expr: hubfleet_model_fingerprint * ignoring (round) group_right count_values without () ("round", hubfleet_round)
      - record: job:hubfleet_round:max
        expr: max by (job) (hubfleet_round)
      # A peer that is down or recovering has no hubfleet_round, so each rule on it also covers its absence.
      - record: job:up:max
        expr: max by (job) (up{job=~"hubfleet.*"})

      - alert: HubfleetModelsDiffer
        expr: >
          max by (job, round) (instance_round:hubfleet_model_fingerprint)
          != min by (job, round) (instance_round:hubfleet_model_fingerprint)
        labels: {severity: critical, promise: P1}
        annotations:
          summary: Two peers report different models for round {{ $labels.round }}.

      - alert: HubfleetPeerSuspended
        expr: hubfleet_suspended == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A recovery has suspended {{ $labels.instance }}. Its `hubfleet status` says whether it needs `hubfleet recover` or a new enrolment.
      - alert: HubfleetHistoryForked
        expr: max by (job) (hubfleet_forked) == 1
        labels: {severity: critical, promise: P1}
        annotations:
          summary: The history has forked. `hubfleet status` names the round and the peers, and `hubfleet recover` ends it.

      - alert: HubfleetLatestRoundMissing
        expr: >
          max_over_time(job:hubfleet_round:max[1h])
          unless job:hubfleet_round:max >= max_over_time(job:hubfleet_round:max[1h])
        for: 5m
        labels: {severity: critical, promise: P2}
        annotations:
          summary: No scraped peer holds the latest round that was reported as saved.
      - alert: HubfleetRoundsUnarchived
        expr: >
          max by (job) (hubfleet_unarchived_rounds and on (job, instance)
            (hubfleet_round >= on (job) group_left job:hubfleet_round:max)) > 0
        for: 5m
        labels: {severity: critical, promise: P2}
        annotations:
          summary: Old rounds lack their archive copies.

      - alert: HubfleetUpdateExpired
        expr: sum by (job) (hubfleet_expired_updates) > 0 or max by (job) (hubfleet_fleet_has_expired_update) > 0
        labels: {severity: critical, promise: P3}
        annotations:
          summary: An acknowledged update is lost, since its owner lost its copy and the other one was lost too or returned too late.
      # A peer that is cut off does not see the rounds that its updates miss.
      - alert: HubfleetUpdateAging
        expr: >
          (hubfleet_held_update_staleness_rounds > hubfleet_max_staleness_rounds / 2
          or job:hubfleet_round:max - on (job) group_right hubfleet_round + hubfleet_held_update_staleness_rounds
            > hubfleet_max_staleness_rounds / 2 and hubfleet_held_updates > 0 and hubfleet_has_quorum == 0)
          unless hubfleet_paused == 1
        for: 5m
        labels: {severity: warning, promise: P3}
        annotations:
          summary: An update on {{ $labels.instance }} has been deferred for over half of max_staleness rounds.

      - alert: HubfleetRoundDecreased
        expr: hubfleet_round < max_over_time(hubfleet_round[1h])
        labels: {severity: critical, promise: P4}
        annotations:
          summary: The peer at {{ $labels.instance }} reports a lower round than before.
      - alert: HubfleetPeerBehind
        expr: >
          hubfleet_round < on (job) group_left job:hubfleet_round:max offset 2m
          and on (job, instance) hubfleet_heard_peers >= hubfleet_quorum_peers
        for: 1m
        labels: {severity: warning, promise: P4}
        annotations:
          summary: The peer at {{ $labels.instance }} is connected, and does not catch up.
      - alert: HubfleetPeerRecovering
        expr: hubfleet_state{state="recovering"} == 1
        for: 5m
        labels: {severity: warning, promise: P4}
        annotations:
          summary: The peer at {{ $labels.instance }} has been recovering for 5 minutes.

      - alert: HubfleetNoCommit
        expr: >
          last_over_time(job:hubfleet_round:max[10m]) <= last_over_time(job:hubfleet_round:max[1d] offset 10m)
          or job:up:max and job:up:max offset 10m unless last_over_time(job:hubfleet_round:max[10m])
        labels: {severity: critical, promise: P5}
        annotations:
          summary: No round has committed for 10 minutes.
      - alert: HubfleetEmptyRounds
        expr: >
          max by (job) (hubfleet_round_updates and on (job, instance)
            (hubfleet_round >= on (job) group_left job:hubfleet_round:max)) == 0
          unless max by (job) (hubfleet_paused and on (job, instance)
            (hubfleet_round >= on (job) group_left job:hubfleet_round:max)) == 1
        for: 10m
        labels: {severity: critical, promise: P5}
        annotations:
          summary: No round has included an update for 10 minutes.
      - alert: HubfleetNoQuorum
        expr: job:up:max unless max by (job) (hubfleet_has_quorum) == 1
        for: 1m
        labels: {severity: critical, promise: P5}
        annotations:
          summary: No scraped peer hears a quorum that can vote.
      - alert: HubfleetFleetDown
        expr: job:up:max == 0
        for: 2m
        labels: {severity: critical, promise: P5}
        annotations:
          summary: No peer of the fleet can be scraped.

  - name: hubfleet-peers
    rules:
      - alert: HubfleetPeerDown
        expr: up{job=~"hubfleet.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The peer at {{ $labels.instance }} cannot be scraped.
      - alert: HubfleetSitesAbsent
        expr: >
          max by (job) (hubfleet_absent_sites and on (job, instance)
            (hubfleet_round >= on (job) group_left job:hubfleet_round:max)) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Whole sites have missed the roll call for 15 minutes.
      # Only the site's own peers have its series. Without the offset, their later scrape would restart `for`.
      - alert: HubfleetSiteIdle
        expr: >
          max by (job, site) (hubfleet_site_included_ratio and on (job, instance)
            (hubfleet_round >= on (job) group_left job:hubfleet_round:max offset 2m and hubfleet_round_updates > 0)) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: For 30 minutes, rounds have included updates, and none of {{ $labels.site }}.
      - alert: HubfleetPeerFenced
        expr: hubfleet_fenced == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The peer at {{ $labels.instance }} is still fenced, and cannot vote.
      - alert: HubfleetPeerLockedOut
        expr: hubfleet_locked_out == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The peer at {{ $labels.instance }} was removed, or has superseded credentials.
      - alert: HubfleetStorageFailing
        expr: max_over_time(hubfleet_storage_failing[90s]) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The peer at {{ $labels.instance }} cannot use its data directory.
      - alert: HubfleetDiskLow
        expr: hubfleet_disk_low == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The peer at {{ $labels.instance }} is low on disk space.
      - alert: HubfleetTrainerFailing
        expr: hubfleet_trainer_failing == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The trainer at {{ $labels.instance }} keeps failing.
      - alert: HubfleetCertificateRenewalDue
        expr: hubfleet_certificate_renewal_due_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of the peer at {{ $labels.instance }} is due for renewal.
