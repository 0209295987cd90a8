# An old token carried an untrusted machine across a change of authority

**How it showed.** An independent test of the guards added the new authority's certificate to the token with which a machine had joined. After `switch`, that token renewed the machine.

**Cause.** The manager checked only the token's name, and both authorities are trusted until `finish`.

**Fix.** Every route of joining takes a token only from the authority that signs now.

**Test.** `certificates_renew_themselves_but_only_a_token_takes_them_to_a_new_authority`.

**Cost.** None.
