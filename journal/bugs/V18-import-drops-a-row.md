# `volume import` dropped an incomplete row above the header

**How it showed.** An independent test of the operator's procedures sorted such a row to the top. The import succeeded without it.

**Cause.** Any line with fewer than four filled cells passed for a title.

**Fix.** A title may have at most one cell that would do for its column.

**Test.** The refusals in `import/tests.rs`.

**Cost.** A title of two bare words in two cells is now refused, with its line.
