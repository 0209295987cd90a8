# Neither of two witnesses can settle a change, after a node and a witness have both lost their disks

**How it showed.** In a seed of the simulator. The standby had taken over, and proposed that one site go on alone. One member of that site accepted, and the other lost power first.
In the same moment a node at the other site lost its disk, and the standby's disk went back to before it had decided anything. Every process returned, and the group stayed down.

**Cause.** The first witness did not make the proposal, so one denial from a member that has restarted does not show it to be void. The standby could rely on that denial, but it has never decided as far as its disk shows, and so takes no promise from an empty disk.
Each rule guards against one old disk, and here two disks are lost.

**Fix.** None has been tried. No data is lost.

**Test.** `known_issue_neither_witness_can_settle_a_change_after_two_disks_are_lost`. The simulator does not excuse it.

**Cost.** None.

**What remains.** The wait, which `group promote` ends.

**Review.** An independent review found it.
