# `search` printed its version for a word

A model's lead, shown by the fixer of the commands, a model, with the test below.

**How it showed.** `quillstone search henry -V` printed the version, searched nothing and exited with 0.

**Cause.** Every command inherits `-V`.

**Fix.** `search` has only `--version`. `-h` still asks for help, and goes after `--` to exclude that word.

**Cost.** None.

**Test.** `CommandLineTest.searchExcludesTheWordV`.
