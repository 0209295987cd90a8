# A migration whose destination was slow to prepare fenced its guest

**Found by** an independent review of [the kept claims](../claims-at-the-gateway.md), which had caused it. It was not released.

**How it showed.** Another hook took 72 s at the destination. The migration failed, and the source's writes got `EIO` for good.

**Cause.** The gateway expected a migration for only 60 s, and then took `prepare` for a start.

**Fix.** It expects one for an hour, as long as it keeps claims. A start after an offline migration still gets full claims, since its QEMU has no `-incoming`.

**Test.** `a_migration_is_still_expected_after_a_slow_preparation`.
