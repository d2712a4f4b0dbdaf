# A closing bracket was taken down as an id

**Found by** a model that gave `takedown --file` its ids as an indented JSON array, which `load` reads.

**How it showed.** With `--include-absent`, the line `]` or `}` became a permanent takedown with a receipt, and the summary said `1 taken down`.
The real ids were listed as left, and the exit code was 1, but no message named the cause.

**Cause.** `IdList` doubted a line that starts with an opening bracket, and none that starts with a closing one.

**Fix.** A line of only brackets is left, as "part of JSON that spans lines". Reading such files as `load` does was not tried: a bare id may start with `[`, so the first character cannot tell the two forms apart.

**Test.** `IdListTest.noLineOfIndentedJsonPassesForAnId`.
