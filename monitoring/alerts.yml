# The severity `page` means that members are affected now, or that the next fault would stop service. A `ticket`
# can wait until morning. The pause of a successful failover is too short to fire any of these alerts.
#
# A node that is cut off keeps its last view of the cluster. So a rule about the whole cluster leaves out the nodes
# whose mode is `unavailable`. Where an `or` follows, it falls back on them if no other node is left.
groups:
  - name: meridian
    rules:
      - alert: MeridianUnavailable
        expr: absent(meridian_mode{mode!="unavailable", site!="witness"} == 1)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: No node says that it can serve every account.
          runbook: docs/runbook.md#meridianunavailable

      - alert: MeridianTransfersLost
        expr: max(meridian_transfers_lost{site!="witness"}) == 1
        labels: {severity: page}
        annotations:
          summary: The ledger has had two histories, and the members have not been told of the loss.
          runbook: docs/runbook.md#meridiantransferslost

      - alert: MeridianOneSiteAlone
        expr: >-
          (max by (holder) (meridian_grant unless on (node) meridian_mode{mode="unavailable"} == 1)
            or max by (holder) (meridian_grant)) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Site {{ $labels.holder }} serves alone, and depends on the witness.
          runbook: docs/runbook.md#meridianonesitealone

      # The series exist only while a site serves alone. A witness whose protection is waived has no room, and stores no more.
      - alert: MeridianWitnessFilling
        expr: >-
          max(meridian_witness_room_bytes < 600 * deriv(meridian_witness_stored_bytes[1m])
            unless on (node) meridian_mode{mode="unavailable"} == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A site serves alone, and will refuse new transfers within ten minutes, because the witness is filling up.
          runbook: docs/runbook.md#meridianwitnessfilling

      # A witness that has lost its disk is sent the entries again, which takes a few seconds.
      - alert: MeridianUnprotected
        expr: >-
          (max(meridian_unprotected unless on (node) meridian_mode{mode="unavailable"} == 1)
            or max(meridian_unprotected)) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A site serves alone, and its loss would lose transfers that the witness and the other site lack.
          runbook: docs/runbook.md#meridianunprotected

      # A node that is cut off from its own site cannot take over for it.
      - alert: MeridianWitnessUnreachable
        expr: >-
          (max by (site) (meridian_peer_up{peer_site="witness", site!="witness"} unless on (node)
            (meridian_ready_replicas{site="a", peer_site="a"} or meridian_ready_replicas{site="b", peer_site="b"}) < 2)
            or max by (site) (meridian_peer_up{peer_site="witness", site!="witness"})) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Site {{ $labels.site }} cannot reach the witness, so it could not take over.
          runbook: docs/runbook.md#meridianwitnessunreachable

      # A disk counts as hung only once its present write has taken a second, so one sample proves little.
      - alert: MeridianWitnessNotReady
        expr: >-
          max(avg_over_time(meridian_peer_ready{peer_site="witness", site!="witness"}[1m]) and meridian_peer_up == 1
            unless on (node) meridian_mode{mode="unavailable"} == 1) < 0.75
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The witness answers but does not keep up, so neither site could take over.
          runbook: docs/runbook.md#meridianwitnessnotready

      # Only a site's own nodes can tell whether they reach each other.
      - alert: MeridianSiteTooWeak
        expr: >-
          max by (peer_site) (meridian_ready_replicas{site!="witness"} unless on (node) meridian_grant == 1
            unless on (node) meridian_mode{mode="unavailable"} == 1) < 2
          or max by (peer_site) ((meridian_ready_replicas{site="a", peer_site="a"} or meridian_ready_replicas{site="b", peer_site="b"})
            unless on (node) meridian_grant == 1 unless on (node) meridian_mode{mode="unavailable"} == 1) < 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Site {{ $labels.peer_site }} has under two ready replicas of a partition, so it could not take over.
          runbook: docs/runbook.md#meridiansitetooweak

      - alert: MeridianSlowTransfers
        expr: >-
          1 - sum(rate(meridian_transfer_duration_seconds_bucket{le="0.02"}[2m]))
            / sum(rate(meridian_transfer_duration_seconds_count[2m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of transfers take more than 20 ms."
          runbook: docs/runbook.md#meridianslowtransfers

      - alert: MeridianOutOfSpace
        expr: >-
          (max(meridian_out_of_space unless on (node) meridian_mode{mode="unavailable"} == 1)
            or max(meridian_out_of_space)) == 1
        labels: {severity: page}
        annotations:
          summary: New transfers are refused, because disks are down to their reserve, or a lone site's witness is out of room.
          runbook: docs/runbook.md#meridianoutofspace

      - alert: MeridianDiskSpaceLow
        expr: min by (peer) (meridian_peer_disk_left_seconds) < 28 * 86400
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.peer }} will be full within four weeks.
          runbook: docs/runbook.md#meridiandiskspacelow

      - alert: MeridianDiskFilling
        expr: >-
          meridian_disk_free_bytes / meridian_disk_size_bytes < 0.1
            or predict_linear(meridian_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: The disk of {{ $labels.node }} is nearly full, or will be within six hours.
          runbook: docs/runbook.md#meridiandiskfilling

      - alert: MeridianObjectLost
        expr: meridian_objects_lost > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No object store has some old records that {{ $labels.node }} needs.
          runbook: docs/runbook.md#meridianobjectlost

      - alert: MeridianObjectStoreDown
        expr: meridian_object_stores_unusable > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: An object store does not work for {{ $labels.node }}.
          runbook: docs/runbook.md#meridianobjectstoredown

      - alert: MeridianObjectsShort
        expr: meridian_objects_short > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Some of the objects that {{ $labels.node }} looks after lack a copy.
          runbook: docs/runbook.md#meridianobjectsshort

      - alert: MeridianHistoryBehind
        expr: meridian_history_behind > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Old history does not leave the disk of {{ $labels.node }}.
          runbook: docs/runbook.md#meridianhistorybehind

      - alert: MeridianNodeDown
        expr: up{job="meridian"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer."
          runbook: docs/runbook.md#meridiannodedown

      # The other site's view tells a cut link from a dead machine.
      - alert: MeridianLinkCut
        expr: >-
          min by (site) (
            (meridian_peer_up{site="a", peer_site="a"} or meridian_peer_up{site="b", peer_site="b"})
            and on (peer) (meridian_peer_up{site="b", peer_site="a"} or meridian_peer_up{site="a", peer_site="b"}) == 1
            unless on (node) meridian_mode{mode="unavailable"} == 1) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Running machines of site {{ $labels.site }} do not reach each other.
          runbook: docs/runbook.md#meridianlinkcut

      - alert: MeridianNodeNotReady
        expr: meridian_ready == 0 or (up{job="meridian"} == 1 unless on (node) meridian_ready)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} runs, but is cut off or has not caught up."
          runbook: docs/runbook.md#meridiannodenotready

      - alert: MeridianHistoryMissing
        expr: >-
          (max by (peer) (meridian_peer_missing_history_bytes unless on (node) meridian_mode{mode="unavailable"} == 1)
            or max by (peer) (meridian_peer_missing_history_bytes)) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.peer }} lacks old history, which has one copy fewer meanwhile."
          runbook: docs/runbook.md#meridianhistorymissing

      - alert: MeridianOverloaded
        expr: sum by (node) (rate(meridian_retries_total{reason="overloaded"}[2m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} turns calls away because its queues are full."
          runbook: docs/runbook.md#meridianoverloaded

      - alert: MeridianShortOfReads
        expr: sum by (node) (rate(meridian_disk_lookups_total{outcome="shed"}[2m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.node }} cannot keep up with the lookups of transfer IDs.
          runbook: docs/runbook.md#meridianshortofreads

      - alert: MeridianSlowDisk
        expr: max by (peer) (avg_over_time(meridian_peer_disk_sync_seconds{peer_site!="witness"}[2m])) > 0.005
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A sync on {{ $labels.peer }} takes {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#meridianslowdisk

      - alert: MeridianSlowPart
        expr: max by (peer, part) (max_over_time(meridian_peer_slow[2m])) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.peer }} keeps being slow: {{ $labels.part }}."
          runbook: docs/runbook.md#meridianslowpart

      - alert: MeridianClocksUnsynchronized
        expr: max(meridian_clocks_unsynchronized) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The nodes have started without synchronized clocks, so holds and deadlines get retry.
          runbook: docs/runbook.md#meridianclocksunsynchronized

      - alert: MeridianClockSkew
        expr: max by (peer) (abs(meridian_peer_clock_offset_seconds)) >= 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.peer }} is {{ $value | humanizeDuration }} from the others.
          runbook: docs/runbook.md#meridianclockskew

      # A node that starts empty reports 0 for a moment. Such a fall, and the rise after it, are no failover.
      - alert: MeridianFlapping
        expr: max(changes(meridian_grant_number[30m]) - 2 * resets(meridian_grant_number[30m])) >= 3
        labels: {severity: ticket}
        annotations:
          summary: The sites have lost each other three times or more in half an hour.
          runbook: docs/runbook.md#meridianflapping

      - alert: MeridianCertificateExpiring
        expr: meridian_certificate_expiry_seconds - time() < 60 * 86400
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.node }} ends within 60 days.
          runbook: docs/runbook.md#meridiancertificateexpiring

      - alert: MeridianCertificateExpiring
        expr: meridian_certificate_expiry_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The certificate of {{ $labels.node }} ends within 14 days, and the node is then shut out.
          runbook: docs/runbook.md#meridiancertificateexpiring

      - alert: MeridianStandbyBehind
        expr: min(meridian_standby_lag_seconds) > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The standby is over 5 s behind, so the loss of this region would lose more than that.
          runbook: docs/runbook.md#meridianstandbybehind

      - alert: MeridianStandbyMachineBehind
        expr: min by (machine) (meridian_standby_machine_lag_seconds) > 5 unless on () min(meridian_standby_lag_seconds) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The standby's machine {{ $labels.machine }} is over 5 s behind, and another is not.
          runbook: docs/runbook.md#meridianstandbymachinebehind

      - alert: MeridianStandbyStopped
        expr: max by (machine) (meridian_standby_stopped) == 1
        labels: {severity: page}
        annotations:
          summary: The standby's machine {{ $labels.machine }} has found the ledger's history wrong, and has stopped.
          runbook: docs/runbook.md#meridianstandbystopped

      - alert: MeridianStandbyCertificateExpiring
        expr: max by (machine) (meridian_standby_certificate_expiry_seconds) - time() < 60 * 86400
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A certificate of the standby's machine {{ $labels.machine }} ends within 60 days.
          runbook: docs/runbook.md#meridianstandbycertificateexpiring

      - alert: MeridianBackupMissed
        expr: time() - max(meridian_last_duty_seconds{duty="backup"}) > 26 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: No backup has succeeded for 26 hours.
          runbook: docs/runbook.md#meridianbackupmissed

      - alert: MeridianLowHeadroom
        # A node leaves the figure out of a scrape if the ledger is slow to answer.
        expr: max by (member) (last_over_time(meridian_member_low[1m])) == 1
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.member }} is close to its net debit cap.
          runbook: docs/runbook.md#meridianlowheadroom

      - alert: MeridianCutoffMissed
        expr: time() - max(meridian_last_duty_seconds{duty="cutoff"}) > 26 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: No cut-off has been taken for 26 hours.
          runbook: docs/runbook.md#meridiancutoffmissed

      - alert: MeridianVerifyMissed
        expr: time() - max(meridian_last_duty_seconds{duty="verify"}) > 8 * 86400
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: No verification has finished for eight days.
          runbook: docs/runbook.md#meridianverifymissed

      - alert: MeridianVerifyFailed
        expr: >-
          max(meridian_duty_failed{duty="verify"} and topk(1, meridian_last_duty_seconds{duty="verify"})) == 1
        labels: {severity: page}
        annotations:
          summary: The latest verification found something wrong.
          runbook: docs/runbook.md#meridianverifyfailed

      - alert: MeridianBackupUnsound
        expr: >-
          max(meridian_duty_failed{duty="backup_check"}
            and topk(1, meridian_last_duty_seconds{duty="backup_check"})) == 1
        labels: {severity: ticket}
        annotations:
          summary: The backup that was checked last cannot be restored.
          runbook: docs/runbook.md#meridianbackupunsound

      - alert: MeridianCallerCertificateExpiring
        expr: >-
          (min by (holder) (min_over_time(meridian_caller_certificate_in_use_expiry_seconds[1h]))
            or max by (holder) (meridian_caller_certificate_expiry_seconds)) - time() < 30 * 86400
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.holder }} ends within 30 days.
          runbook: docs/runbook.md#meridiancallercertificateexpiring
