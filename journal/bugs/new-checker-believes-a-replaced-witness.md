# The simulator took a known wait for a new outage

**How it showed.** Seed 30330772 of `aftershocks` on `c0a96ebf`. A standby took over from a witness that had lost one member, and then lost power. The other member restarted, and the group stayed down although the first witness heard both again.

**Cause.** That is the known wait of [L12](L12-survivor-loses-newest-writes.md): a member restarts while the witness that it last used is away. But the checker had forgotten that the member used the standby, because the first witness
called itself ready. A witness that has been replaced does so once a member reports to it, until it hears all of them and begins a new term.

**Fix.** The checker forgets the witnesses that a member has used only once a ready one hears every member.

**Test.** With that change on `c0a96ebf` the seed passes, and still fails with `--strict`. Later changes have reshuffled it.

**Cost.** None.

**Review.** An independent review only read the change. The checker now also excuses that wait after a witness has decided without hearing a member, but such a witness soon removes that member.
