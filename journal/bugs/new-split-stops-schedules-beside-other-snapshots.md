# A split still stops schedules in a group that has many other snapshots

**How it showed.** An independent review of E2's fix cut the link under a group with 58 snapshots and two schedules that keep 2. It reached 64. Under 0.4.0 the schedules go on.

**Cause, as read.** `kept_for_promotion` counts only what the schedules keep.

**Open.** `split_stops_schedules` shows it.
