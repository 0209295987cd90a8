# `status` does not warn before certificates expire

**Found by.** An independent test of the operator's tools. 0.4.0 has it too.

**How it showed.** Seconds before all certificates ended, health was `OK`, against D127. A healed cut then left a group on one site.

**Cause.** Only `doctor` looks ahead. It is open, with no attempt.
