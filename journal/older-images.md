# Promoting an image that is older than the split

**Problem.** The audit found two ways in which a promotion's heir is not the image that `status` speaks of.
- With two copies a site, one drops out, and later everything else is lost. Its image is whole, but only the copies that left
  last could be promoted, so no command got the data back.
- The site that is out has its disk rolled back. `group promote` said that writes since the split would go, and also lost
  earlier ones, without a word.

Nothing was measured to choose among the options below. They were only reasoned about.

**Where to keep what an heir should have.**
- *In the witness's docket.* It has the figure already, but up to a second old, and an empty disk forgets it.
- *In the manager.* It sees everything, but the witness chooses the heirs, and the simulator has no real manager.
- *In the configuration* (chosen). Each absent copy has a `Leaver`: when it left, and how far its log must reach. Every node and
  witness then has it. Members say what is committed when they answer the poll that precedes any removal, so it costs no
  message, and after a cut the log has stood still by then. A configuration grows by 56 bytes.

**What to do on finding one.**
- *Warn, and go on.* But a script that promotes 600 groups has confirmed before anybody has read the warning. And a better copy
  that was still booting would be passed over.
- *Refuse without a further flag* (chosen). `status` and the preview name the image, and its time if that is known. Even with
  `--accept-older-image`, the manager first spends three seconds asking every witness for better. A newer copy that turns up
  later keeps what it gives up, as an ex-survivor does.

**A wrong guess.** A copy's log seemed enough to judge it by. But one that has been admitted and has yet to hear so still has its old
log, with the new one sealed beside it. The simulator called a sound disk old in 2 of 40,000 seeds, both with a hung disk at the witness.
A copy that has adopted an admission now reports the sealed log too.

**Checks.** The simulator rolls back the site that is out (187 of those seeds), and hides the copies that left last so that an
earlier one is promoted (27). The planted bug `TrustOldHeir` was caught in 5 of 6,000.
