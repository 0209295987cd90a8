# Pauses in quick turn were blamed on the path

**What happened.** A connection that ends within 3 s of the last, with nothing committed, is charged to its path. An idle lane commits nothing, and a node's lanes return together.
So when two nodes paused in turn, a copy stayed out, and the survivor's next pause failed requests.

**Fix.** A process knows when a connection has ended with its own pause, and says so in the heartbeats of the next. Both ends then take the charge back, as they do after a restart.
Of 20 rhythms in a history, with pauses of 1.2 to 2.5 s and gaps of 0.5 to 2 s, six kept a copy out before, and none does now.

Letting one lane's commit prove all its siblings' connections was not built. It needs state across lanes, and leaves the same fault in a group that is idle at that moment.
