# Writing saved sectors back

**The problem.** Four known ways of losing sectors end alike: reads fail, and another copy has saved what it had. The remedy was an export and `dd` over NBD. That takes the volume from its guest, and overwrites whatever was written since the export.

| Option | Verdict |
|---|---|
| The command reads each sector through a gateway, and writes it if the read fails | A host's write can land between the two. It also needs a seat, which fences the guest. |
| A new entry of the log, "write these sectors if they are lost" | Every member must reach the same verdict on an entry, and only the store knows what is lost. The sequencer would have to read first and then exclude the tail, and every rule about overlapping writes would gain a case. |
| A repair whose last source is the operator | Chosen. A repair already asks the other members first, leaves out whatever is written meanwhile, and marks the dirty maps. It is no write, so it needs no seat and no new record in the journal. |

Only the sequencer is given saved data, and the other members repair themselves from it. If each were given it, two commands with different timelines could leave them different.
A repair drops all its sectors for any entry that touches the volume, a change of fences included. So saved data is used only after a repair that nothing disturbed, and the sectors are otherwise read again.

The first version waited for the group to be in sync before each chunk. With two hosts writing parts of 512 lost blocks it was refused, since such a write has its member ask the others again, and that member is not whole meanwhile.
It now needs only every copy in service. That run then took 19 s on an overloaded machine, with one run of sectors in each repair, so a repair now takes up to 64.

**What it cannot know.** A saved sector is from when its copy left. If a host overwrote it later and that write rotted, the write-back turns an error into old data. Nothing that survives shows that, so it is the operator's choice and never automatic.

**Cost.** The preview reads all the saved data through the manager, and those sectors at every member. The simulator does not issue the order, since its checks would rightly call old data wrong.
`histories/write_back.rs` races a host's write with each step instead, and `end_to_end/write_back.rs` stages a loss on real processes.
