# New: a `volume unfence` before a promotion does not lift the fence that it was meant for

**How it showed.** An independent tester of the fixes to fencing moved a guest to a survivor, which was then lost. `volume list` showed the guest's first host as fenced. `volume unfence` said that it would take effect once the group served,
but after the promotion that host got `EIO` until a second one. No data is lost.

**Cause.** The promoted log followed the request first, and then the survivor's older takeover, which fenced the host again.

**Fix.** A takeover records how many requests had come before it. If the log learns of a takeover together with a later request, the request lifts that takeover's fences too, as it did or would have done at the survivor.

**Test.** `an_unfence_before_a_promotion_lifts_the_survivors_fence_and_keeps_its_writer`.

**Cost.** None.
