# promtool test rules monitoring/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a refusing site is no outage while the other serves, and is one when that dies
    interval: 1m
    input_series:
      - series: 'meridian_mode{node="a1", site="a", mode="degraded"}'
        values: 1x5 stale
      - series: 'meridian_mode{node="b1", site="b", mode="degraded"}'
        values: 0x10
      - series: 'meridian_mode{node="b1", site="b", mode="unavailable"}'
        values: 1x10
      - series: 'meridian_mode{node="witness", site="witness", mode="degraded"}'
        values: 1x10
      - series: 'meridian_grant{node="b1", holder="a"}'
        values: 1x10
      - series: 'meridian_grant{node="b1", holder="b"}'
        values: 0x10
      - series: 'up{job="meridian", node="a1"}'
        values: 1x5 0x4
    alert_rule_test:
      - {eval_time: 1m, alertname: MeridianOneSiteAlone, exp_alerts: []}
      - eval_time: 3m
        alertname: MeridianOneSiteAlone
        exp_alerts:
          - exp_labels: {severity: page, holder: a}
            exp_annotations:
              summary: Site a serves alone, and depends on the witness.
              runbook: docs/runbook.md#meridianonesitealone
      - {eval_time: 5m, alertname: MeridianUnavailable, exp_alerts: []}
      - eval_time: 7m
        alertname: MeridianUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No node says that it can serve every account.
              runbook: docs/runbook.md#meridianunavailable
      - {eval_time: 7m, alertname: MeridianNodeDown, exp_alerts: []}
      - eval_time: 9m
        alertname: MeridianNodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: meridian, node: a1}
            exp_annotations:
              summary: a1 does not answer.
              runbook: docs/runbook.md#meridiannodedown

  - name: a lone site without protection pages, unless that passes or only a node that is cut off says so
    interval: 10s
    input_series:
      - series: 'meridian_unprotected{node="a1", site="a"}'
        values: 0x5 1 0x10 1x20
      - series: 'meridian_mode{node="a1", site="a", mode="unavailable"}'
        values: 0x40
      - series: 'meridian_unprotected{node="b1", site="b"}'
        values: 1x40
      - series: 'meridian_mode{node="b1", site="b", mode="unavailable"}'
        values: 1x40
    alert_rule_test:
      - {eval_time: 1m, alertname: MeridianUnprotected, exp_alerts: []}
      - {eval_time: 2m, alertname: MeridianUnprotected, exp_alerts: []}
      - eval_time: 5m
        alertname: MeridianUnprotected
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A site serves alone, and its loss would lose transfers that the witness and the other site lack.
              runbook: docs/runbook.md#meridianunprotected

  - name: a witness that fills up pages while there is still time
    interval: 10s
    input_series:
      - series: 'meridian_witness_stored_bytes{node="a1", site="a"}'
        values: 0+10x100
      - series: 'meridian_witness_room_bytes{node="a1", site="a"}'
        values: 1000-10x100
    alert_rule_test:
      - {eval_time: 6m, alertname: MeridianWitnessFilling, exp_alerts: []}
      - eval_time: 8m
        alertname: MeridianWitnessFilling
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A site serves alone, and will refuse new transfers within ten minutes, because the witness is filling up.
              runbook: docs/runbook.md#meridianwitnessfilling

  - name: silence is an outage
    interval: 1m
    input_series:
      - series: 'up{job="meridian", node="a1"}'
        values: 0x2
    alert_rule_test:
      - eval_time: 1m
        alertname: MeridianUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No node says that it can serve every account.
              runbook: docs/runbook.md#meridianunavailable

  - name: one node that reaches the witness is enough for its site
    interval: 1m
    input_series:
      - series: 'meridian_peer_up{node="a1", site="a", peer_site="witness"}'
        values: 0x5
      - series: 'meridian_peer_up{node="a2", site="a", peer_site="witness"}'
        values: 1x5
      - series: 'meridian_peer_up{node="b1", site="b", peer_site="witness"}'
        values: 0x5
    alert_rule_test:
      - eval_time: 3m
        alertname: MeridianWitnessUnreachable
        exp_alerts:
          - exp_labels: {severity: page, site: b}
            exp_annotations:
              summary: Site b cannot reach the witness, so it could not take over.
              runbook: docs/runbook.md#meridianwitnessunreachable

  - name: it is not enough if that node is cut off from its site
    interval: 1m
    input_series:
      - series: 'meridian_peer_up{node="b1", site="b", peer_site="witness"}'
        values: 1x5
      - series: 'meridian_ready_replicas{node="b1", site="b", peer_site="b"}'
        values: 1x5
      - series: 'meridian_peer_up{node="b2", site="b", peer_site="witness"}'
        values: 0x5
      - series: 'meridian_ready_replicas{node="b2", site="b", peer_site="b"}'
        values: 2x5
    alert_rule_test:
      - eval_time: 3m
        alertname: MeridianWitnessUnreachable
        exp_alerts:
          - exp_labels: {severity: page, site: b}
            exp_annotations:
              summary: Site b cannot reach the witness, so it could not take over.
              runbook: docs/runbook.md#meridianwitnessunreachable

  - name: half a percent of slow transfers is within the contract, and two are not
    interval: 30s
    input_series:
      - series: 'meridian_transfer_duration_seconds_count{node="a1"}'
        values: 0+1000x40
      - series: 'meridian_transfer_duration_seconds_bucket{node="a1", le="0.02"}'
        values: 0+995x20 20880+980x19
    alert_rule_test:
      - {eval_time: 10m, alertname: MeridianSlowTransfers, exp_alerts: []}
      - eval_time: 20m
        alertname: MeridianSlowTransfers
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: 2% of transfers take more than 20 ms.
              runbook: docs/runbook.md#meridianslowtransfers

  - name: a disk that is filling is told from one that is steady
    interval: 1m
    input_series:
      - series: 'meridian_disk_size_bytes{node="a1"}'
        values: 1000x60
      - series: 'meridian_disk_free_bytes{node="a1"}'
        values: 500x60
      - series: 'meridian_disk_size_bytes{node="a2"}'
        values: 1000x60
      - series: 'meridian_disk_free_bytes{node="a2"}'
        values: 600-2x60
    alert_rule_test:
      - eval_time: 1h
        alertname: MeridianDiskFilling
        exp_alerts:
          - exp_labels: {severity: page, node: a2}
            exp_annotations:
              summary: The disk of a2 is nearly full, or will be within six hours.
              runbook: docs/runbook.md#meridiandiskfilling

  - name: a lack of space is announced weeks ahead, and pages once transfers are refused
    interval: 1m
    input_series:
      - series: 'meridian_peer_disk_left_seconds{peer="a1", peer_site="a"}'
        values: 2000000x420
      - series: 'meridian_peer_disk_left_seconds{peer="a2", peer_site="a"}'
        values: 3000000x420
      - series: 'meridian_out_of_space{node="a1"}'
        values: 0x400 1x20
    alert_rule_test:
      - eval_time: 390m
        alertname: MeridianDiskSpaceLow
        exp_alerts:
          - exp_labels: {severity: ticket, peer: a1}
            exp_annotations:
              summary: The disk of a1 will be full within four weeks.
              runbook: docs/runbook.md#meridiandiskspacelow
      - eval_time: 390m
        alertname: MeridianOutOfSpace
      - eval_time: 410m
        alertname: MeridianOutOfSpace
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: New transfers are refused, because disks are down to their reserve, or a lone site's witness is out of room.
              runbook: docs/runbook.md#meridianoutofspace

  - name: a node has time to catch up
    interval: 1m
    input_series:
      - series: 'meridian_ready{node="a1"}'
        values: 0x10 1x10
      - series: 'meridian_ready{node="b1"}'
        values: 0x21
    alert_rule_test:
      - {eval_time: 10m, alertname: MeridianNodeNotReady, exp_alerts: []}
      - eval_time: 20m
        alertname: MeridianNodeNotReady
        exp_alerts:
          - exp_labels: {severity: ticket, node: b1}
            exp_annotations:
              summary: b1 runs, but is cut off or has not caught up.
              runbook: docs/runbook.md#meridiannodenotready

  - name: only a full queue is overload
    interval: 30s
    input_series:
      - series: 'meridian_retries_total{node="a1", reason="overloaded"}'
        values: 0+3000x20
      - series: 'meridian_retries_total{node="b1", reason="other_site_serves"}'
        values: 0+3000x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeridianOverloaded
        exp_alerts:
          - exp_labels: {severity: ticket, node: a1}
            exp_annotations:
              summary: a1 turns calls away because its queues are full.
              runbook: docs/runbook.md#meridianoverloaded

  - name: only shed lookups show a shortage of reads
    interval: 30s
    input_series:
      - series: 'meridian_disk_lookups_total{node="a1", outcome="shed"}'
        values: 0+3000x20
      - series: 'meridian_disk_lookups_total{node="b1", outcome="answered"}'
        values: 0+3000x20
    alert_rule_test:
      - eval_time: 10m
        alertname: MeridianShortOfReads
        exp_alerts:
          - exp_labels: {severity: ticket, node: a1}
            exp_annotations:
              summary: The disk of a1 cannot keep up with the lookups of transfer IDs.
              runbook: docs/runbook.md#meridianshortofreads

  - name: a slow disk is named
    interval: 1m
    input_series:
      - series: 'meridian_peer_disk_sync_seconds{peer="a1", peer_site="a"}'
        values: 0.008x15
      - series: 'meridian_peer_disk_sync_seconds{peer="a2", peer_site="a"}'
        values: 0.001x15
    alert_rule_test:
      - eval_time: 15m
        alertname: MeridianSlowDisk
        exp_alerts:
          - exp_labels: {severity: ticket, peer: a1}
            exp_annotations:
              summary: A sync on a1 takes 8ms.
              runbook: docs/runbook.md#meridianslowdisk

  - name: a wrong clock is named
    interval: 1m
    input_series:
      - series: 'meridian_peer_clock_offset_seconds{peer="a1", peer_site="a"}'
        values: -3x5
      - series: 'meridian_peer_clock_offset_seconds{peer="a2", peer_site="a"}'
        values: 0.01x5
    alert_rule_test:
      - eval_time: 5m
        alertname: MeridianClockSkew
        exp_alerts:
          - exp_labels: {severity: ticket, peer: a1}
            exp_annotations:
              summary: The clock of a1 is 3s from the others.
              runbook: docs/runbook.md#meridianclockskew

  - name: three failovers are flapping
    interval: 1m
    input_series:
      - series: 'meridian_grant_number{node="a1"}'
        values: 0 1 1 2 2 3 3
    alert_rule_test:
      - {eval_time: 4m, alertname: MeridianFlapping, exp_alerts: []}
      - eval_time: 6m
        alertname: MeridianFlapping
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The sites have lost each other three times or more in half an hour.
              runbook: docs/runbook.md#meridianflapping

  - name: a node that starts empty after one failover is no flapping
    interval: 1m
    input_series:
      - series: 'meridian_grant_number{node="a1"}'
        values: 5 6 6 6 6 6 6
      - series: 'meridian_grant_number{node="b1"}'
        values: 5 6 0 6 6 6 6
    alert_rule_test:
      - {eval_time: 6m, alertname: MeridianFlapping, exp_alerts: []}

  - name: a certificate with 59 days left is named, and not one with 61
    interval: 1m
    input_series:
      - series: 'meridian_certificate_expiry_seconds{node="a1"}'
        values: 5097600x10
      - series: 'meridian_certificate_expiry_seconds{node="a2"}'
        values: 5270400x10
    alert_rule_test:
      - eval_time: 10m
        alertname: MeridianCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, node: a1}
            exp_annotations:
              summary: The certificate of a1 ends within 60 days.
              runbook: docs/runbook.md#meridiancertificateexpiring

  - name: a certificate with 13 days left pages, and not one with 15
    interval: 1m
    input_series:
      - series: 'meridian_certificate_expiry_seconds{node="a1"}'
        values: 1123200x10
      - series: 'meridian_certificate_expiry_seconds{node="a2"}'
        values: 1296000x10
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="MeridianCertificateExpiring", severity="page", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{node="a1"}', value: 1}

  - name: a part that keeps being slow is a ticket, and one that was slow once is not
    interval: 30s
    input_series:
      - series: 'meridian_peer_slow{node="b1", peer="a1", peer_site="a", part="disk"}'
        values: 1 0 1 0 1 0 1 0 1 0 1 1 1 1 1 1
      - series: 'meridian_peer_slow{node="b1", peer="a2", peer_site="a", part="stalls"}'
        values: 1 1 0x14
    alert_rule_test:
      - eval_time: 7m
        alertname: MeridianSlowPart
        exp_alerts:
          - exp_labels: {severity: ticket, peer: a1, part: disk}
            exp_annotations:
              summary: "a1 keeps being slow: disk."
              runbook: docs/runbook.md#meridianslowpart

  - name: a node that is ready without the old history is a ticket, unless it soon has that
    interval: 1m
    input_series:
      - series: 'meridian_peer_missing_history_bytes{node="b1", peer="a1"}'
        values: 9000x20
      - series: 'meridian_peer_missing_history_bytes{node="b1", peer="a2"}'
        values: 9000x10 0x10
    alert_rule_test:
      - eval_time: 16m
        alertname: MeridianHistoryMissing
        exp_alerts:
          - exp_labels: {severity: ticket, peer: a1}
            exp_annotations:
              summary: a1 lacks old history, which has one copy fewer meanwhile.
              runbook: docs/runbook.md#meridianhistorymissing

  - name: trouble with old history is reported unless it passes by itself
    interval: 1m
    input_series:
      - series: 'meridian_objects_lost{node="a1"}'
        values: 1x70
      - series: 'meridian_objects_lost{node="a2"}'
        values: 0x66 1x3
      - series: 'meridian_object_stores_unusable{node="a1"}'
        values: 1x70
      - series: 'meridian_object_stores_unusable{node="a2"}'
        values: 0x66 1x3
      - series: 'meridian_objects_short{node="a1"}'
        values: 1x70
      - series: 'meridian_objects_short{node="a2"}'
        values: 0x66 1x3
      - series: 'meridian_history_behind{node="a1"}'
        values: 1x70
      - series: 'meridian_history_behind{node="a2"}'
        values: 0x66 1x3
    alert_rule_test:
      - eval_time: 70m
        alertname: MeridianObjectLost
        exp_alerts:
          - exp_labels: {severity: page, node: a1}
            exp_annotations:
              summary: No object store has some old records that a1 needs.
              runbook: docs/runbook.md#meridianobjectlost
      - eval_time: 70m
        alertname: MeridianObjectStoreDown
        exp_alerts:
          - exp_labels: {severity: ticket, node: a1}
            exp_annotations:
              summary: An object store does not work for a1.
              runbook: docs/runbook.md#meridianobjectstoredown
      - eval_time: 70m
        alertname: MeridianObjectsShort
        exp_alerts:
          - exp_labels: {severity: ticket, node: a1}
            exp_annotations:
              summary: Some of the objects that a1 looks after lack a copy.
              runbook: docs/runbook.md#meridianobjectsshort
      - eval_time: 70m
        alertname: MeridianHistoryBehind
        exp_alerts:
          - exp_labels: {severity: ticket, node: a1}
            exp_annotations:
              summary: Old history does not leave the disk of a1.
              runbook: docs/runbook.md#meridianhistorybehind

  - name: the duty backup is missed once it is overdue at every node, and until one has seen another
    interval: 1m
    input_series:
      # The test's clock starts at 0, so this falls due after ten minutes.
      - series: 'meridian_last_duty_seconds{node="a1", duty="backup"}'
        values: -93000x30 1860x5
      - series: 'meridian_last_duty_seconds{node="b1", duty="backup"}'
        values: -9000000x36
      - series: 'meridian_last_duty_seconds{node="a1", duty="another"}'
        values: 0x36
    alert_rule_test:
      - eval_time: 24m
        alertname: MeridianBackupMissed
      - eval_time: 26m
        alertname: MeridianBackupMissed
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: No backup has succeeded for 26 hours.
              runbook: docs/runbook.md#meridianbackupmissed
      - eval_time: 32m
        alertname: MeridianBackupMissed

  - name: a standby is behind once no node has heard of a recent cut, which hides the alerts of its machines
    interval: 1m
    input_series:
      - series: 'meridian_standby_lag_seconds{node="a1"}'
        values: +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf
      - series: 'meridian_standby_lag_seconds{node="b1"}'
        values: 0.3x14 60x14
      - series: 'meridian_standby_machine_lag_seconds{node="b1", machine="a1"}'
        values: 0.3x14 60x14
      - series: 'meridian_standby_machine_lag_seconds{node="b1", machine="a2"}'
        values: 90x29
    alert_rule_test:
      - eval_time: 14m
        alertname: MeridianStandbyBehind
      - eval_time: 14m
        alertname: MeridianStandbyMachineBehind
        exp_alerts:
          - exp_labels: {severity: ticket, machine: a2}
            exp_annotations:
              summary: The standby's machine a2 is over 5 s behind, and another is not.
              runbook: docs/runbook.md#meridianstandbymachinebehind
      - eval_time: 17m
        alertname: MeridianStandbyBehind
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The standby is over 5 s behind, so the loss of this region would lose more than that.
              runbook: docs/runbook.md#meridianstandbybehind
      - eval_time: 28m
        alertname: MeridianStandbyMachineBehind

  - name: a standby's machine that has stopped, or whose certificate ends, alerts once for all nodes
    interval: 1m
    input_series:
      - series: 'meridian_standby_stopped{node="a1", machine="b2"}'
        values: 0x2 1x9
      - series: 'meridian_standby_stopped{node="b1", machine="b2"}'
        values: 0x2 1x9
      - series: 'meridian_standby_certificate_expiry_seconds{node="a1", machine="b2"}'
        values: 5000000x12
      - series: 'meridian_standby_certificate_expiry_seconds{node="a1", machine="b3"}'
        values: 9000000x12
    alert_rule_test:
      - eval_time: 2m
        alertname: MeridianStandbyStopped
      - eval_time: 3m
        alertname: MeridianStandbyStopped
        exp_alerts:
          - exp_labels: {severity: page, machine: b2}
            exp_annotations:
              summary: The standby's machine b2 has found the ledger's history wrong, and has stopped.
              runbook: docs/runbook.md#meridianstandbystopped
      - eval_time: 6m
        alertname: MeridianStandbyCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, machine: b2}
            exp_annotations:
              summary: A certificate of the standby's machine b2 ends within 60 days.
              runbook: docs/runbook.md#meridianstandbycertificateexpiring

  - name: headroom is low for each member by itself, through a scrape without it, until it has more
    interval: 30s
    input_series:
      - series: 'meridian_member_low{node="a1", member="7"}'
        values: 0 0 1 stale 1 0 0
      - series: 'meridian_member_low{node="a1", member="8"}'
        values: 0x6
    alert_rule_test:
      - eval_time: 30s
        alertname: MeridianLowHeadroom
      - eval_time: 100s
        alertname: MeridianLowHeadroom
        exp_alerts:
          - exp_labels: {severity: ticket, member: "7"}
            exp_annotations:
              summary: Member 7 is close to its net debit cap.
              runbook: docs/runbook.md#meridianlowheadroom
      - eval_time: 3m
        alertname: MeridianLowHeadroom

  - name: the duty cutoff is missed once it is overdue at every node, and until one has seen another
    interval: 1m
    input_series:
      # The test's clock starts at 0, so this falls due after ten minutes.
      - series: 'meridian_last_duty_seconds{node="a1", duty="cutoff"}'
        values: -93000x30 1860x5
      - series: 'meridian_last_duty_seconds{node="b1", duty="cutoff"}'
        values: -9000000x36
      - series: 'meridian_last_duty_seconds{node="a1", duty="another"}'
        values: 0x36
    alert_rule_test:
      - eval_time: 24m
        alertname: MeridianCutoffMissed
      - eval_time: 26m
        alertname: MeridianCutoffMissed
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: No cut-off has been taken for 26 hours.
              runbook: docs/runbook.md#meridiancutoffmissed
      - eval_time: 32m
        alertname: MeridianCutoffMissed

  - name: the duty verify is missed once it is overdue at every node, and until one has seen another
    interval: 1m
    input_series:
      # The test's clock starts at 0, so this falls due after ten minutes.
      - series: 'meridian_last_duty_seconds{node="a1", duty="verify"}'
        values: -690600x30 1860x5
      - series: 'meridian_last_duty_seconds{node="b1", duty="verify"}'
        values: -9000000x36
      - series: 'meridian_last_duty_seconds{node="a1", duty="another"}'
        values: 0x36
    alert_rule_test:
      - eval_time: 24m
        alertname: MeridianVerifyMissed
      - eval_time: 26m
        alertname: MeridianVerifyMissed
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: No verification has finished for eight days.
              runbook: docs/runbook.md#meridianverifymissed
      - eval_time: 32m
        alertname: MeridianVerifyMissed

  - name: a member's certificate is expiring until any node has seen its successor
    interval: 1m
    input_series:
      - series: 'meridian_caller_certificate_expiry_seconds{node="a1", holder="member 7"}'
        values: 2500000x20
      - series: 'meridian_caller_certificate_expiry_seconds{node="a1", holder="member 8"}'
        values: 2500000x20
      - series: 'meridian_caller_certificate_expiry_seconds{node="b1", holder="member 8"}'
        values: 2700000x20
    alert_rule_test:
      - eval_time: 20m
        alertname: MeridianCallerCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, holder: member 7}
            exp_annotations:
              summary: The certificate of member 7 ends within 30 days.
              runbook: docs/runbook.md#meridiancallercertificateexpiring

  - name: a member's old certificate is expiring for as long as it is in use
    interval: 1m
    input_series:
      - series: 'meridian_caller_certificate_expiry_seconds{node="a1", holder="member 7"}'
        values: 9000000x90
      - series: 'meridian_caller_certificate_in_use_expiry_seconds{node="a1", holder="member 7"}'
        values: 2500000x20 9000000x69
    alert_rule_test:
      - eval_time: 20m
        alertname: MeridianCallerCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, holder: member 7}
            exp_annotations:
              summary: The certificate of member 7 ends within 30 days.
              runbook: docs/runbook.md#meridiancallercertificateexpiring
      - {eval_time: 90m, alertname: MeridianCallerCertificateExpiring}

  - name: a witness that answers but cannot write pages, and so does a site with one replica left
    interval: 1m
    input_series:
      - series: 'meridian_peer_ready{node="a1", site="a", peer="witness", peer_site="witness"}'
        values: 0x10
      - series: 'meridian_peer_up{node="a1", site="a", peer="witness", peer_site="witness"}'
        values: 1x5 0x4
      - series: 'meridian_ready_replicas{node="a1", site="a", peer_site="a"}'
        values: 2x10
      - series: 'meridian_ready_replicas{node="a1", site="a", peer_site="b"}'
        values: 1x10
      - series: 'meridian_grant{node="a1", site="a", holder="a"}'
        values: 0x5 1x4
    alert_rule_test:
      - eval_time: 3m
        alertname: MeridianWitnessNotReady
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The witness answers but does not keep up, so neither site could take over.
              runbook: docs/runbook.md#meridianwitnessnotready
      - eval_time: 3m
        alertname: MeridianSiteTooWeak
        exp_alerts:
          - exp_labels: {severity: page, peer_site: b}
            exp_annotations:
              summary: Site b has under two ready replicas of a partition, so it could not take over.
              runbook: docs/runbook.md#meridiansitetooweak
      # Other alerts tell of a witness that is down, and of a site that serves alone.
      - {eval_time: 10m, alertname: MeridianWitnessNotReady}
      - {eval_time: 10m, alertname: MeridianSiteTooWeak}

  - name: a site whose machines reach everyone but each other could not take over
    interval: 1m
    input_series:
      - {series: 'meridian_ready_replicas{node="a1", site="a", peer_site="a"}', values: 3x10}
      - {series: 'meridian_ready_replicas{node="a1", site="a", peer_site="b"}', values: 3x10}
      - {series: 'meridian_ready_replicas{node="b1", site="b", peer_site="a"}', values: 1x10}
      - {series: 'meridian_ready_replicas{node="b1", site="b", peer_site="b"}', values: 1x10}
      - {series: 'meridian_ready_replicas{node="b2", site="b", peer_site="b"}', values: 1x5 2x4}
    alert_rule_test:
      - eval_time: 3m
        alertname: MeridianSiteTooWeak
        exp_alerts:
          - exp_labels: {severity: page, peer_site: b}
            exp_annotations:
              summary: Site b has under two ready replicas of a partition, so it could not take over.
              runbook: docs/runbook.md#meridiansitetooweak
      - {eval_time: 10m, alertname: MeridianSiteTooWeak}

  - name: a machine that is cut from its neighbours is told from one that is dead
    interval: 1m
    input_series:
      - {series: 'meridian_peer_up{node="a2", site="a", peer="a1", peer_site="a"}', values: 0x10}
      - {series: 'meridian_peer_up{node="a2", site="a", peer="a3", peer_site="a"}', values: 1x10}
      - {series: 'meridian_peer_up{node="b1", site="b", peer="a1", peer_site="a"}', values: 1x5 0x4}
      - {series: 'meridian_peer_up{node="b1", site="b", peer="a3", peer_site="a"}', values: 1x10}
      - {series: 'meridian_peer_up{node="b1", site="b", peer="b2", peer_site="b"}', values: 1x10}
      - {series: 'meridian_peer_up{node="a2", site="a", peer="b2", peer_site="b"}', values: 1x10}
    alert_rule_test:
      - eval_time: 3m
        alertname: MeridianLinkCut
        exp_alerts:
          - exp_labels: {severity: ticket, site: a}
            exp_annotations:
              summary: Running machines of site a do not reach each other.
              runbook: docs/runbook.md#meridianlinkcut
      - {eval_time: 10m, alertname: MeridianLinkCut}

  - name: a witness that looks ready at the start of each long write still pages
    interval: 10s
    input_series:
      - series: 'meridian_peer_ready{node="a1", site="a", peer="witness", peer_site="witness"}'
        values: 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1
      - series: 'meridian_peer_up{node="a1", site="a", peer="witness", peer_site="witness"}'
        values: 1x30
    alert_rule_test:
      - eval_time: 4m
        alertname: MeridianWitnessNotReady
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The witness answers but does not keep up, so neither site could take over.
              runbook: docs/runbook.md#meridianwitnessnotready

  - name: the old view of a node that is cut off raises nothing
    interval: 1m
    input_series:
      - {series: 'meridian_mode{node="a1", site="a", mode="normal"}', values: 1x20}
      - {series: 'meridian_mode{node="a3", site="a", mode="unavailable"}', values: 1x20}
      - {series: 'meridian_grant{node="a1", holder="a"}', values: 0x20}
      - {series: 'meridian_grant{node="a3", holder="a"}', values: 1x20}
      - {series: 'meridian_out_of_space{node="a1"}', values: 0x20}
      - {series: 'meridian_out_of_space{node="a3"}', values: 1x20}
      - {series: 'meridian_peer_missing_history_bytes{node="a1", peer="b1"}', values: 0x20}
      - {series: 'meridian_peer_missing_history_bytes{node="a3", peer="b1"}', values: 9x20}
      - {series: 'meridian_ready_replicas{node="a1", peer_site="b"}', values: 3x20}
      - {series: 'meridian_ready_replicas{node="a3", peer_site="b"}', values: 0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: a node that answers without its status is not ready
    interval: 1m
    input_series:
      - {series: 'up{job="meridian", node="a1"}', values: 1x20}
      - {series: 'up{job="meridian", node="a2"}', values: 1x20}
      - {series: 'meridian_ready{job="meridian", node="a2"}', values: 1x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: MeridianNodeNotReady
        exp_alerts:
          - exp_labels: {severity: ticket, job: meridian, node: a1}
            exp_annotations:
              summary: a1 runs, but is cut off or has not caught up.
              runbook: docs/runbook.md#meridiannodenotready

  - name: a failed check is reported until any node has seen a later one pass
    interval: 1m
    input_series:
      - {series: 'meridian_duty_failed{node="a1", duty="verify"}', values: 1 1 0 0}
      - {series: 'meridian_last_duty_seconds{node="a1", duty="verify"}', values: 1 1 2 2}
      - {series: 'meridian_duty_failed{node="b1", duty="verify"}', values: 1x3}
      - {series: 'meridian_last_duty_seconds{node="b1", duty="verify"}', values: 1x3}
      - {series: 'meridian_duty_failed{node="a1", duty="backup_check"}', values: 0 0 1 1}
      - {series: 'meridian_last_duty_seconds{node="a1", duty="backup_check"}', values: 1 1 2 2}
    alert_rule_test:
      - eval_time: 1m
        alertname: MeridianVerifyFailed
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The latest verification found something wrong.
              runbook: docs/runbook.md#meridianverifyfailed
      - {eval_time: 1m, alertname: MeridianBackupUnsound}
      - {eval_time: 3m, alertname: MeridianVerifyFailed}
      - eval_time: 3m
        alertname: MeridianBackupUnsound
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The backup that was checked last cannot be restored.
              runbook: docs/runbook.md#meridianbackupunsound

  - name: clocks that stay unsynchronized page
    interval: 1m
    input_series:
      - {series: 'meridian_clocks_unsynchronized{node="a1", site="a"}', values: 1 0 1 1}
    alert_rule_test:
      - {eval_time: 2m, alertname: MeridianClocksUnsynchronized}
      - eval_time: 3m
        alertname: MeridianClocksUnsynchronized
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The nodes have started without synchronized clocks, so holds and deadlines get retry.
              runbook: docs/runbook.md#meridianclocksunsynchronized

  - name: a loss that any data node knows of pages
    interval: 1m
    input_series:
      - {series: 'meridian_transfers_lost{node="a1", site="a"}', values: 0 1}
      - {series: 'meridian_transfers_lost{node="b1", site="b"}', values: 0 0}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeridianTransfersLost}
      - eval_time: 1m
        alertname: MeridianTransfersLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The ledger has had two histories, and the members have not been told of the loss.
              runbook: docs/runbook.md#meridiantransferslost
