# Example Prometheus alert rules for peers that run with --metrics and are scraped as job "custody".
groups:
  - name: custody
    rules:
      - alert: CustodyPeerDown
        expr: up{job="custody"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, so reads decode its documents from parity. 'custody ls --stranded' lists those that cannot be read."

      - alert: CustodyDamagedCopies
        expr: custody_damaged_copies > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} missing or corrupt objects. Store them again with 'custody import --repair-only'."

      - alert: CustodyDamagedDisk
        expr: custody_disk_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} accepts nothing. Its volunteer should test the disk, then run 'custody doctor --clear-damage'."

      - alert: CustodyGroupsUnreachable
        expr: custody_blocked_groups > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a witness majority of {{ $value }} groups. Run 'custody groups'."

      - alert: CustodyObjectsOverdue
        expr: custody_oldest_tenure_seconds > custody_epoch_seconds + 60 and custody_rotation_paused == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds objects more than 60 s past their epoch."

      - alert: CustodyNoReceiver
        expr: custody_no_receiver == 1 and custody_copies > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No peer accepts the objects of {{ $labels.instance }}. Add peers, or raise their limits."

      - alert: CustodyEvacuationUnfinished
        expr: custody_evacuating == 1 and custody_disk_empty == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has been evacuating for 10 minutes and is not empty."

      - alert: CustodyPeerFault
        expr: custody_accepting == 0 and custody_evacuating == 0 and custody_disk_damaged == 0 and custody_available_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} accepts nothing because of its disk or its connection. Its volunteer should run 'custody doctor'."

      - alert: CustodyStorageFull
        expr: custody_available_bytes < 16 * 1024 * 1024
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for another batch."

      - alert: CustodyDiskRolledBack
        # The count is raised before the first scrape of a process, so it shows no increase. A restart ends the alert.
        expr: custody_retired_replicas_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} started on an old copy of its disk, or its disk ignores fsync."

      - alert: CustodyCertificateExpiring
        expr: custody_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run 'custody renew'."
