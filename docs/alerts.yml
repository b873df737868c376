# Prometheus alert rules for a whole archive. Scrape only 'custody dashboard --token-file dashboard.token':
#
#   rule_files: [alerts.yml]
#   scrape_configs:
#     - job_name: custody-archive
#       authorization: {credentials_file: dashboard.token}
#       static_configs: [{targets: ["127.0.0.1:7098"]}]
groups:
  - name: custody-archive
    rules:
      - alert: CustodyVolunteerInDanger
        expr: custody_archive_peers_in_danger > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volunteers have reported danger. 'custody status' names them."

      - alert: CustodyDocumentsLost
        expr: custody_archive_lost_documents > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} documents are lost. 'custody ls --stranded' lists them."

      - alert: CustodyGroupWithoutMajority
        expr: custody_archive_groups_without_majority > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no majority, and refuse every request. Run 'custody status'."

      # A holder that returns is overdue until it has handed off, so the duration applies to each holder. Set it to two epochs.
      - alert: CustodyDocumentsOverdue
        expr: custody_archive_holder_overdue_documents > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Peer {{ $labels.peer }} answers, but keeps {{ $value }} overdue documents. Its volunteer should run 'custody doctor'."

      - alert: CustodyManyDocumentsStranded
        expr: custody_archive_stranded_documents > custody_archive_documents / 3
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Over a third of the documents are on holders that do not answer. Run 'custody peers'."

      # Repair needs no operator, so only a lasting lack of spare shards is reported.
      - alert: CustodyFewLossesTolerated
        expr: custody_archive_tolerated_holder_losses < 2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} further holders can be lost without losing a document. Add peers or storage."

      - alert: CustodyDocumentsUndecodable
        expr: custody_archive_finding{code="documents_stranded", level="failed"}
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "Some documents have neither a holder that answers nor enough parity. 'custody ls --stranded' lists them."

      - alert: CustodyMaintenanceDue
        expr: custody_archive_finding{code=~"groups_recovering|copies_kept|rotation_paused|epoch_too_short|storage_nearly_full|parity_blocked|decoding_awaits_consent|peers_expiring|profile_expiring"}
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "'custody status' reports {{ $labels.code }}, and names the next step."

      - alert: CustodySurveyMissing
        expr: absent(custody_archive_survey_age_seconds < 300)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The dashboard is down or reaches no peer, so no other alert can fire."
