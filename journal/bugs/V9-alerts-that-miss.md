# Five alerts missed what they are for

**How it showed.** An independent test ran the shipped rules on a real Prometheus.

| Alert | Cause | Fix |
|---|---|---|
| Slow writes, and the dashboard's latencies | No histogram had the bucket `+Inf`, so every quantile was NaN | The last bucket is infinite |
| Requests that fail | It needed errors for a minute, and a guest pauses at its first | Any error fires it for 15 minutes |
| A full disk | The node reported only a write that had failed, which its reserve prevents | It also reports that it has left for lack of room |
| A full etcd | The standbys could still read | The active manager's word is enough |
| A resync that levels off | It compared two samples, and each dip reset it | It allows a margin of 5% for a level that wavers |

Comparing the highest level with the former mean fired for 5% of the time, and for 24 to 62% with a margin of 0.5%. A wider margin alone would fire for any resync of several hours.

**Tests.** `prometheus_has_data_for_every_panel_and_rule_and_sees_a_cut` now demands a number from each query. `monitoring/alerts.test.yml` has a case for each rule.

**Cost.** A single failed request now raises a warning.
