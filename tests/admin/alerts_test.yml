rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m

tests:
  - name: five nodes fail one after another
    interval: 1m
    input_series:
      - {series: 'petrel_nodes{instance="0"}', values: 5x60}
      - {series: 'petrel_fault_tolerance{instance="0"}', values: 2x60}
      - {series: 'petrel_node_ready{instance="0"}', values: 1x29 0x30}
      - {series: 'petrel_node_ready{instance="1"}', values: 1x29 stale}
      - {series: 'petrel_node_ready{instance="2"}', values: 1x29 stale}
      - {series: 'petrel_node_ready{instance="3"}', values: 1x19 stale}
      - {series: 'petrel_node_ready{instance="4"}', values: 1x9 stale}
      - {series: 'up{job="petrel", instance="4"}', values: 1x9 0x50}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 19m
        exp_samples: [&node_down {labels: '{alertname="PetrelNodeDown"}', value: 1}]
      - expr: *firing
        eval_time: 29m
        exp_samples: [*node_down, &no_redundancy {labels: '{alertname="PetrelRedundancyLost"}', value: 1}]
      - expr: *firing
        eval_time: 33m
        exp_samples: [*node_down, *no_redundancy, {labels: '{alertname="PetrelUnavailable"}', value: 1}]

  - name: one task's pause does not hide another task's late round
    interval: 1m
    input_series:
      - {series: 'petrel_node_ready{instance="0"}', values: 1x9}
      - {series: 'petrel_paused{instance="0"}', values: 1x9}
      - {series: 'petrel_round_overdue_seconds{instance="0"}', values: 900x9}
      - {series: 'petrel_round_overdue_seconds{instance="0", task="chest"}', values: 900x9}
    promql_expr_test:
      - expr: count by (alertname, task) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="PetrelRoundLate", task="chest"}', value: 1}]

  - name: a healthy single node, then every threshold is passed during a pause
    interval: 1m
    input_series:
      - {series: petrel_nodes, values: 1x120}
      - {series: petrel_fault_tolerance, values: 0x120}
      - {series: petrel_node_ready, values: 1x120}
      - {series: petrel_round_overdue_seconds, values: 0x60 60+60x59}
      - {series: petrel_publication_delay_seconds, values: 3x60 60+60x59}
      - {series: petrel_etcd_database_bytes, values: 5000000x70 3000000000x49}
      - {series: petrel_paused, values: 0x40 1x79}
      - {series: petrel_teacher_fork, values: 0x70 1x49}
      - {series: petrel_teacher_fork_unconfirmed, values: 0x70 1x49}
      - {series: petrel_backup_overdue, values: 0x70 1x49}
      - {series: 'petrel_teacher_alerts{kind="sudden_change"}', values: 0x70 2x49}
      - {series: 'petrel_teacher_alerts{kind="drift"}', values: 0x70 2x49}
      - {series: 'petrel_teacher_alerts{kind="falling_score"}', values: 0x70 2x49}
      - {series: petrel_node_diverged, values: 0x70 1x49}
      - {series: petrel_pending_repairs, values: 0x50 7x69}
      - {series: 'petrel_certificate_expiry_timestamp_seconds{certificate="peer"}', values: 2597000x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 60m, exp_samples: []}
      - expr: *firing
        eval_time: 110m
        exp_samples:
          - {labels: '{alertname="PetrelMetadataLarge"}', value: 1}
          - {labels: '{alertname="PetrelPaused"}', value: 1}
          - {labels: '{alertname="PetrelTeacherFork"}', value: 1}
          - {labels: '{alertname="PetrelTeacherForkUnconfirmed"}', value: 1}
          - {labels: '{alertname="PetrelBackupOld"}', value: 1}
          - {labels: '{alertname="PetrelTeacherChanged"}', value: 1}
          - {labels: '{alertname="PetrelTeacherDrift"}', value: 1}
          - {labels: '{alertname="PetrelTeacherScoreFalling"}', value: 1}
          - {labels: '{alertname="PetrelNodeDiverged"}', value: 1}
          - {labels: '{alertname="PetrelRepairStalled"}', value: 1}
          - {labels: '{alertname="PetrelCertificateExpiry"}', value: 1}

  - name: at 25 MB an hour, only the small disk fills within 14 days
    interval: 1h
    input_series:
      - {series: 'petrel_disk_free_bytes{instance="large"}', values: 100e9-25e6x48}
      - {series: 'petrel_disk_free_bytes{instance="small"}', values: 5e9-25e6x48}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PetrelDiskForecast", alertstate="firing"})
        eval_time: 40h
        exp_samples: [{labels: '{instance="small"}', value: 1}]

  - name: a pause and then a fork explain the delays, until 2 minutes after their end
    interval: 1m
    input_series:
      - {series: petrel_node_ready, values: 1x50}
      - {series: petrel_round_overdue_seconds, values: 0+60x50}
      - {series: petrel_publication_delay_seconds, values: 0+60x50}
      - {series: petrel_paused, values: 1x20 0x29}
      - {series: petrel_teacher_fork, values: 0x30 1x19}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - {expr: *firing, eval_time: 21m, exp_samples: []}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - &round_late {labels: '{alertname="PetrelRoundLate"}', value: 1}
          - {labels: '{alertname="PetrelPublicationLate"}', value: 1}
      - expr: *firing
        eval_time: 40m
        exp_samples: [*round_late, {labels: '{alertname="PetrelTeacherFork"}', value: 1}]

  - name: a collusion scan keeps failing
    interval: 1m
    input_series:
      - {series: 'petrel_node_ready{instance="0"}', values: 1x10}
      - {series: 'petrel_collusion_scan_failing{instance="0"}', values: 0x4 1x5}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="PetrelScanFailing"}', value: 1}]
