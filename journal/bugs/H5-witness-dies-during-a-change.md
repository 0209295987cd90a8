# H5: The loss of the witness alone stops a group whose members are being changed

**How it showed.** The witness died after the members had accepted a change of the preferred site, and before it announced the result. Every node and the link were healthy, and no write was acknowledged until a witness was back.

**Cause.** A member that has accepted a proposal commits nothing until it hears that a newer configuration is active, and only a witness can tell it.

**Fix.** None has been tried. The members could finish a proposal that keeps every old member by themselves, once each has durably promised to accept nothing else on the old configuration. That needs the model's check first.

**Test.** `witness_dies_during_change`, which is expected to fail.

**What remains.** All of it. The window is one round trip to the witness and one save, for each change.
