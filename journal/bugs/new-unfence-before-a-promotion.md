# New: a `volume unfence` before a promotion does not lift the fence that it was meant for

**How it showed.** An independent tester of the fixes to fencing moved a guest to a survivor, which was then lost. `volume list` showed the guest's first host as fenced. `volume unfence` said that it would take effect once the group served,
but after the promotion that host got `EIO` until a second one. No data is lost.

**Cause.** By reading, the promoted log follows the request first, and then the survivor's older takeover, which fences the host again.

**Fix.** None has been tried. The log could follow them in the order in which they were made, which the takeover records.

**Test.** `unfence_before_a_promotion`, which is expected to fail.
