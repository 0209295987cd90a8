# After quick typing, a reload of the console brought back an earlier search

**Found by.** CI, in which `no_key_token_or_restart_makes_the_old_or_the_unknown_look_well` read "f" where it had typed "far". The test was right.

**Cause.** The console kept each list's search, filter and order in the page's address, and wrote all three at every key. Chromium ignores all but 200 changes of the address in ten seconds.
The test types until the page turns stale, so it reached that limit only when the machine was fast. In a script, "far" came back whole after 62 other keys, as "fa" after 64, and not at all after 66.
The first guess, that a refresh overwrites the search box, was wrong: nothing writes that box after the page has loaded.

**Fix.** The tab's session storage keeps the choices, and has no such limit. A link that is opened in a new tab still brings its group or volume along. Signing out forgets the choices.

**Test.** The same test now types 240 keys before the word. It also waits for the reload, where it could read the old page before.

**Cost.** A copied address no longer has the search in it.
