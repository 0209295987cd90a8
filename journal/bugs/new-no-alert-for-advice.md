# No metric or alert followed most of the faults for which `status` is not OK

**How it showed.** A comparison of `status` with the alert rules showed that faults such as a broken path, or a volume that is attached at one site only, raised no alert.

**Cause.** Each alert had a gauge of its own, and new advice brought no new gauge.

**Fix.** The gauge `advice` counts what `status` advises, and `TwinsiteStatusNotOk` fires once that has been above zero for 30 minutes.

**Test.** That alert's case in `monitoring/alerts.test.yml`. `prometheus_has_data_for_every_panel_and_rule_and_sees_a_cut` demands the gauge.

**Cost.** Each scrape of the manager works out the advice.

**What remains.** Nothing is known.

**Review.** An independent review read the change. The gauge and `status` call the same function.
