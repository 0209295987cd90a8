# A manual by task

**Problem.** The manual had 60,000 words on 29 pages, and set 62 terms in bold. Each fix had added a sentence, and the sentences had then been shortened until their subjects went. A review could not follow eight of them without the code.

| Option | |
|---|---|
| Shorten the sentences again | That is what had gone wrong. |
| Delete the rare cases | They are true, and the promises rest on them. |
| **Keep the recipes in the manual, and move each rare case to a page for developers** | Chosen. The manual came to 18,400 words on 14 pages, and `docs/dev` to 46,000. |

So the documents as a whole did not shrink. The gain is that a user reads under a third of them.

The known issues that a user is likely to meet are listed twice: in plain words in the manual, and with their tests in the full list. A fix must change both. Dividing the rows between the two pages would have avoided that, but would have left no complete list.

## How it is checked
- The drills kept every command, and now share `scripts/drill.sh`. So an example reads `twinsite status`, as it does in a real deployment.
- A test follows every link, and asks the binary for every command and flag in the manual and the developers' pages. Most examples cannot be run on a lab, and had had no check.
- To find facts that had been dropped, each old sentence's words were sought in the new pages. About 140 sentences had no close match, and were read again. Five facts were put back.
