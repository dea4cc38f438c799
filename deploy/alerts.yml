# Example Prometheus alerts for one Petrel cluster. docs/monitoring.md gives each one's remedy.
# An alert of a task other than the default one has the label `task`.

groups:
  - name: petrel
    rules:
      # A pause or a fork explains a delay, and has its own alert.
      - alert: PetrelRoundLate
        expr: >-
          max by (task) (petrel_round_overdue_seconds) > 600
          unless max by (task) (max_over_time(petrel_paused[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The open round is over 10 minutes past its deadline.

      - alert: PetrelPublicationLate
        expr: >-
          max by (task) (petrel_publication_delay_seconds) > 120
          unless max by (task) (max_over_time(petrel_paused[2m])) > 0
          unless max by (task) (max_over_time(petrel_teacher_fork[2m])) > 0
        labels: {severity: critical}
        annotations:
          summary: A round closed over 2 minutes ago and is not published.

      - alert: PetrelScanFailing
        expr: max by (task) (petrel_collusion_scan_failing) > 0
        labels: {severity: critical}
        annotations:
          summary: A collusion scan keeps failing, and publication waits for it. See `petrel status`.

      - alert: PetrelPaused
        expr: max by (task) (petrel_paused) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Rounds have been paused for an hour. `petrel round resume` ends the pause.

      - alert: PetrelTeacherFork
        expr: max by (task) (petrel_teacher_fork) > 0
        labels: {severity: critical}
        annotations:
          summary: A site saw a teacher version that the cluster has lost. Publication has stopped.

      - alert: PetrelTeacherForkUnconfirmed
        expr: max by (task) (petrel_teacher_fork_unconfirmed) > 0
        labels: {severity: critical}
        annotations:
          summary: The cluster has lost versions, or a retired key has leaked. See `petrel status`.

      - alert: PetrelBackupOld
        expr: max by (task) (petrel_backup_overdue) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The last backup is older than storage.max_backup_age_hours. Check the backup timer.

      - alert: PetrelTeacherChanged
        expr: max by (task) (petrel_teacher_alerts{kind="sudden_change"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A finding's labels changed suddenly. `petrel status` names it and the version.

      - alert: PetrelTeacherDrift
        expr: max by (task) (petrel_teacher_alerts{kind="drift"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A finding's labels have moved far from the baseline. See `petrel teacher history`.

      - alert: PetrelTeacherScoreFalling
        expr: max by (task) (petrel_teacher_alerts{kind="falling_score"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A finding's AUROC on the reference labels has fallen. See `petrel teacher history`.

      - alert: PetrelNodeDown
        expr: up{job="petrel"} == 0 or petrel_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or not ready."

      - alert: PetrelNodeAbsent
        expr: min by (node) (petrel_node_absent) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has been silent for an hour. Start or replace it."

      - alert: PetrelRecoveryWaiting
        expr: max by (node) (petrel_node_awaited) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The cluster is down until node {{ $labels.node }} starts or is declared lost."

      # A node that is being removed is not in petrel_nodes, but still counts in etcd's quorum.
      - alert: PetrelRedundancyLost
        expr: >-
          sum(petrel_node_ready) <= max(petrel_nodes - petrel_fault_tolerance) < max(petrel_nodes)
          or sum(petrel_node_ready) <= floor(max(petrel_voters) / 2) + 1 < max(petrel_voters)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: One more node failure stops the cluster.

      - alert: PetrelUnavailable
        expr: absent(petrel_node_ready == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node is ready.

      - alert: PetrelNodeDiverged
        expr: max by (node) (petrel_node_diverged) == 1
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} holds commits that the cluster lacks."

      - alert: PetrelMetadataLarge
        expr: max(petrel_etcd_database_bytes) > 2 * 2^30
        labels: {severity: warning}
        annotations:
          summary: etcd's database exceeds 2 GiB, so compaction or archival has failed.

      - alert: PetrelRepairStalled
        expr: petrel_pending_repairs > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lacked some of its data for 30 minutes."

      - alert: PetrelDiskFull
        expr: petrel_disk_full > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, so that node stores no upload."

      # The minimum over an hour hides the fragments that each round writes and deletes.
      - alert: PetrelDiskForecast
        expr: predict_linear(min_over_time(petrel_disk_free_bytes[1h])[1d:1h], 14 * 86400) < 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 14 days."

      - alert: PetrelCertificateExpiry
        expr: petrel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."
