# For `promtool test rules`. In each case all is well for ten minutes, and then it is not.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - series: twinsite_groups{state="unavailable"}
        values: 0x10 3x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteGroupsUnavailable }
      - eval_time: 60m
        alertname: TwinsiteGroupsUnavailable
        exp_alerts:
          - exp_labels: { severity: critical, state: unavailable }
            exp_annotations:
              summary: "3 group(s) have volumes that neither site serves"
              description: "Hosts get errors. `twinsite status` says whom each waits for."
  - interval: 1m
    input_series:
      - series: twinsite_at_risk_writes{site="a"}
        values: 0x10 70x60
      - series: twinsite_at_risk_writes{site="b"}
        values: 0x70
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteWritesAtRisk }
      - eval_time: 60m
        alertname: TwinsiteWritesAtRisk
        exp_alerts:
          - exp_labels: { severity: critical, site: a }
            exp_annotations:
              summary: "Only site a holds at least 70 acknowledged write(s)"
              description: "Do no maintenance there or on the witness. Mend the link or the other site."
  - interval: 1m
    input_series:
      - series: twinsite_at_risk_writes{site="b"}
        values: 0x70
      - series: twinsite_at_risk_groups{site="b"}
        values: 0x10 1x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteWritesAtRisk }
      - eval_time: 60m
        alertname: TwinsiteWritesAtRisk
        exp_alerts:
          - exp_labels: { severity: critical, site: b }
            exp_annotations:
              summary: "Only site b holds at least 0 acknowledged write(s)"
              description: "Do no maintenance there or on the witness. Mend the link or the other site."
  - interval: 1m
    input_series:
      - series: twinsite_peers_up{from="a",to="b"}
        values: 2x10 0x60
      - series: twinsite_peers_down{from="a",to="b"}
        values: 1x10 3x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteLinkDown }
      - eval_time: 60m
        alertname: TwinsiteLinkDown
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Nothing gets through between the sites"
              description: "The link is cut, or the other site's nodes are down. Resync starts by itself once it is back."
  - interval: 1m
    input_series:
      - series: twinsite_groups_without_witness
        values: 0x10 5x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteNoWitness }
      - eval_time: 60m
        alertname: TwinsiteNoWitness
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "5 group(s) could not survive a cut link or a lost site"
              description: "No witness could arbitrate for them. Bring back or replace the witness. Until then restart no node, unless `twinsite status` allows it."
  - interval: 1m
    input_series:
      - series: twinsite_groups_needing_both_sites
        values: 0x10 2x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteGroupsNeedBothSites }
      - eval_time: 60m
        alertname: TwinsiteGroupsNeedBothSites
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 group(s) have lost a different shard in each site"
              description: "They stop if the link is cut, and one more lost disk can lose volumes. Bring back or replace the nodes."
  - interval: 1m
    input_series:
      - series: twinsite_groups_with_warnings
        values: 0x10 1x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteDataWarning }
      - eval_time: 60m
        alertname: TwinsiteDataWarning
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "1 group(s) have lost or given up data, or may have"
              description: "`twinsite status` has the details."
  - interval: 1m
    input_series:
      - series: twinsite_disk_stalled{instance="a1"}
        values: 0x10 1x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteDiskStalled }
      - eval_time: 60m
        alertname: TwinsiteDiskStalled
        exp_alerts:
          - exp_labels: { severity: critical, instance: a1 }
            exp_annotations:
              summary: "The disk of a1 is full or has hung"
              description: "The node has withdrawn, and its groups go on without it."
  - interval: 1m
    input_series:
      - series: twinsite_groups{state="in-sync"}
        values: 1x10 stale
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteNoManager }
      - eval_time: 60m
        alertname: TwinsiteNoManager
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No manager is reporting"
              description: "I/O and failover go on, but the alerts about groups are blind."
  - interval: 1m
    input_series:
      - series: twinsite_catalog_up{instance="w"}
        values: 0x72
      - series: twinsite_catalog_up{instance="a"}
        values: 1x10 0x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteCatalogDown }
      - eval_time: 60m
        alertname: TwinsiteCatalogDown
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "No manager reaches the catalog"
              description: "I/O and failover go on, but nothing can be changed. Start a majority of etcd's members, or make room in it."
  - interval: 1m
    input_series:
      - series: twinsite_request_errors_total{site="b",op="write"}
        values: 4x10 4+9x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteRequestsFail }
      - eval_time: 60m
        alertname: TwinsiteRequestsFail
        exp_alerts:
          - exp_labels: { severity: warning, site: b }
            exp_annotations:
              summary: "Hosts at site b get I/O errors"
              description: "See `twinsite status`, and then resume the guests that have paused."
  - interval: 1m
    input_series:
      - series: twinsite_groups{state="degraded"}
        values: 0x10 2x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteGroupsLackCopies }
      - eval_time: 60m
        alertname: TwinsiteGroupsLackCopies
        exp_alerts:
          - exp_labels: { severity: warning, state: degraded }
            exp_annotations:
              summary: "2 group(s) are degraded"
              description: "A copy is missing, and is not catching up."
  - interval: 1m
    input_series:
      - series: twinsite_resyncs{phase="no-room"}
        values: 0x10 1x60
      - series: twinsite_resyncs{phase="copying"}
        values: 9x70
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteResyncWaits }
      - eval_time: 60m
        alertname: TwinsiteResyncWaits
        exp_alerts:
          - exp_labels: { severity: warning, phase: no-room }
            exp_annotations:
              summary: "1 resync(s) wait for you: no-room"
              description: "Resume them, or free some space at the site that is behind."
  - interval: 1m
    input_series:
      - series: twinsite_resync_remaining_bytes
        values: 900-9x10 800+90x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteResyncNotGaining }
      - eval_time: 60m
        alertname: TwinsiteResyncNotGaining
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Resync is not gaining on new writes"
              description: "Raise the cap, or have hosts write less."
  - interval: 1m
    input_series:
      - series: twinsite_groups_held
        values: 0x10 1x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteHostsHeld }
      - eval_time: 60m
        alertname: TwinsiteHostsHeld
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "1 group(s) keep a site's hosts out"
              description: "They wait for `twinsite group resume`."
  - interval: 1m
    input_series:
      - series: twinsite_reporting{name="a1"}
        values: 1x10 0x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteProcessSilent }
      - eval_time: 60m
        alertname: TwinsiteProcessSilent
        exp_alerts:
          - exp_labels: { severity: warning, name: a1 }
            exp_annotations:
              summary: "The manager does not hear from a1"
              description: "It is down, or cut off."
  - interval: 1m
    input_series:
      - series: twinsite_node_free_bytes{name="a1"}
        values: 16x10 14x60
      - series: twinsite_node_capacity_bytes{name="a1"}
        values: 100x72
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteNodeFillingUp }
      - eval_time: 60m
        alertname: TwinsiteNodeFillingUp
        exp_alerts:
          - exp_labels: { severity: warning, name: a1 }
            exp_annotations:
              summary: "a1 has under 15% of its disk free"
              description: "A full node drops out, and a resync needs room. Add a node, and rebalance."
  - interval: 1m
    input_series:
      - series: twinsite_request_seconds_bucket{site="a",op="write",le="0.01"}
        values: 0+100x10 1000+90x60
      - series: twinsite_request_seconds_bucket{site="a",op="write",le="0.1"}
        values: 0+100x10 1000+100x60
      - series: twinsite_request_seconds_bucket{site="a",op="write",le="+Inf"}
        values: 0+100x10 1000+100x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteSlowWrites }
      - eval_time: 60m
        alertname: TwinsiteSlowWrites
        exp_alerts:
          - exp_labels: { severity: warning, site: a }
            exp_annotations:
              summary: "The p99 of writes at site a is over 50 ms"
              description: "Look at the round trip and at each node's sync latency."
  - interval: 1m
    input_series:
      - series: twinsite_advice
        values: 0x10 1x60
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteStatusNotOk }
      - eval_time: 60m
        alertname: TwinsiteStatusNotOk
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "`twinsite status` is not OK"
              description: "It says what to do. Until then the loss of a site may stop something."
  - interval: 1m
    input_series:
      - series: twinsite_catalog_up{instance="active"}
        values: 1x10 0x60
      - series: twinsite_manager_active{instance="active"}
        values: 1x71
      - series: twinsite_catalog_up{instance="standby"}
        values: 1x71
      - series: twinsite_request_errors_total{site="b",op="write"}
        values: 0x10 20x60
    alert_rule_test:
      - eval_time: 15m
        alertname: TwinsiteCatalogDown
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "No manager reaches the catalog"
              description: "I/O and failover go on, but nothing can be changed. Start a majority of etcd's members, or make room in it."
      - eval_time: 15m
        alertname: TwinsiteRequestsFail
        exp_alerts:
          - exp_labels: { severity: warning, site: b }
            exp_annotations:
              summary: "Hosts at site b get I/O errors"
              description: "See `twinsite status`, and then resume the guests that have paused."
      - { eval_time: 30m, alertname: TwinsiteRequestsFail }
  - interval: 3m
    input_series:
      - series: twinsite_resync_remaining_bytes
        values: 0x2 50 52 49 51 48 51 50 52 49 50 48 52 49 51 50 49-1x20
    alert_rule_test:
      - eval_time: 51m
        alertname: TwinsiteResyncNotGaining
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Resync is not gaining on new writes"
              description: "Raise the cap, or have hosts write less."
      - { eval_time: 90m, alertname: TwinsiteResyncNotGaining }
  - interval: 1m
    input_series:
      - series: twinsite_resync_remaining_bytes
        values: 0x30 1000-1x90
    alert_rule_test:
      - { eval_time: 58m, alertname: TwinsiteResyncNotGaining }
      - { eval_time: 61m, alertname: TwinsiteResyncNotGaining }
      - { eval_time: 62m, alertname: TwinsiteResyncNotGaining }
  - interval: 1m
    input_series:
      - series: twinsite_expiring_certificates
        values: 0x10 2x20
    alert_rule_test:
      - { eval_time: 10m, alertname: TwinsiteCertificateExpiring }
      - eval_time: 20m
        alertname: TwinsiteCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "2 certificate(s) end within 60 days"
              description: "`twinsite status` names their holders, who can make no new connection afterwards."
