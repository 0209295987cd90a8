# Prometheus alert rules. docs/runbook.md says what to do about each failure.
groups:
  - name: twinsite
    rules:
      - alert: TwinsiteGroupsUnavailable
        expr: twinsite_groups{state="unavailable"} > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} group(s) have volumes that neither site serves"
          description: "Hosts get errors. `twinsite status` says whom each waits for."
      - alert: TwinsiteWritesAtRisk
        # A survivor that dies at once leaves groups at risk, but no count.
        expr: twinsite_at_risk_writes > 0 or (twinsite_at_risk_writes and twinsite_at_risk_groups > 0)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Only site {{ $labels.site }} holds at least {{ $value }} acknowledged write(s)"
          description: "Do no maintenance there or on the witness. Mend the link or the other site."
      - alert: TwinsiteGroupsNeedBothSites
        expr: twinsite_groups_needing_both_sites > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} group(s) have lost a different shard in each site"
          description: "They stop if the link is cut, and one more lost disk can lose volumes. Bring back or replace the nodes."
      - alert: TwinsiteLinkDown
        expr: >-
          sum(twinsite_peers_up{from="a",to="b"} or twinsite_peers_up{from="b",to="a"}) == 0
          and sum(twinsite_peers_down{from="a",to="b"} or twinsite_peers_down{from="b",to="a"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Nothing gets through between the sites"
          description: "The link is cut, or the other site's nodes are down. Resync starts by itself once it is back."
      - alert: TwinsiteNoWitness
        expr: twinsite_groups_without_witness > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} group(s) could not survive a cut link or a lost site"
          description: "No witness could arbitrate for them. Bring back or replace the witness. Until then restart no node, unless `twinsite status` allows it."
      - alert: TwinsiteDataWarning
        expr: twinsite_groups_with_warnings > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} group(s) have lost or given up data, or may have"
          description: "`twinsite status` has the details."
      - alert: TwinsiteDiskStalled
        expr: twinsite_disk_stalled == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or has hung"
          description: "The node has withdrawn, and its groups go on without it."
      - alert: TwinsiteNoManager
        expr: absent(twinsite_groups)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No manager is reporting"
          description: "I/O and failover go on, but the alerts about groups are blind."
      - alert: TwinsiteCatalogDown
        # A standby only reads, which a full etcd allows.
        expr: max(twinsite_catalog_up) == 0 or min(twinsite_catalog_up and twinsite_manager_active == 1) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No manager reaches the catalog"
          description: "I/O and failover go on, but nothing can be changed. Start a majority of etcd's members, or make room in it."
      - alert: TwinsiteRequestsFail
        # A guest that pauses at its first error causes no second one.
        expr: sum by (site) (increase(twinsite_request_errors_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Hosts at site {{ $labels.site }} get I/O errors"
          description: "See `twinsite status`, and then resume the guests that have paused."
      - alert: TwinsiteGroupsLackCopies
        expr: twinsite_groups{state=~"degraded|single-site"} > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} group(s) are {{ $labels.state }}"
          description: "A copy is missing, and is not catching up."
      - alert: TwinsiteResyncWaits
        expr: twinsite_resyncs{phase=~"paused|no-room"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} resync(s) wait for you: {{ $labels.phase }}"
          description: "Resume them, or free some space at the site that is behind."
      - alert: TwinsiteResyncNotGaining
        # What is left has not fallen at all, or it has fallen little and rises now and then.
        expr: >-
          min_over_time(twinsite_resync_remaining_bytes[17m]) > 0 and (
            twinsite_resync_remaining_bytes >= avg_over_time(twinsite_resync_remaining_bytes[15m] offset 15m)
            or max_over_time(twinsite_resync_remaining_bytes[15m]) >= 0.95 * avg_over_time(twinsite_resync_remaining_bytes[15m] offset 15m)
            and resets(twinsite_resync_remaining_bytes[15m]) < changes(twinsite_resync_remaining_bytes[15m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Resync is not gaining on new writes"
          description: "Raise the cap, or have hosts write less."
      - alert: TwinsiteHostsHeld
        expr: twinsite_groups_held > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} group(s) keep a site's hosts out"
          description: "They wait for `twinsite group resume`."
      - alert: TwinsiteProcessSilent
        expr: twinsite_reporting == 0 unless twinsite_under_maintenance == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The manager does not hear from {{ $labels.name }}"
          description: "It is down, or cut off."
      - alert: TwinsiteNodeFillingUp
        expr: twinsite_node_free_bytes / twinsite_node_capacity_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.name }} has under 15% of its disk free"
          description: "A full node drops out, and a resync needs room. Add a node, and rebalance."
      - alert: TwinsiteCertificateExpiring
        expr: twinsite_expiring_certificates > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} certificate(s) end within 60 days"
          description: "`twinsite status` names their holders, who can make no new connection afterwards."
      - alert: TwinsiteSlowWrites
        expr: histogram_quantile(0.99, sum by (site, le) (rate(twinsite_request_seconds_bucket{op="write"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of writes at site {{ $labels.site }} is over 50 ms"
          description: "Look at the round trip and at each node's sync latency."
      - alert: TwinsiteStatusNotOk
        expr: twinsite_advice > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "`twinsite status` is not OK"
          description: "It says what to do. Until then the loss of a site may stop something."
