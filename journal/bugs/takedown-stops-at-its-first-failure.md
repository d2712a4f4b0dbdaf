# `takedown` stopped at its first failure

Case: `takedown-stops-at-its-first-failure`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** `takedown a b c` ended at the 500 for `a`, and said nothing of `b` and `c`. With `--file`, a bulk without an answer ended the command, and its ids were neither named nor counted.

**Cause.** Arguments were sent one by one with no handling of failure. Files went the way of `load`, which cannot repeat a put whose outcome is unknown.

**Fix.** `TakedownRun` tries every open id once in each round, and repeats what failed for the moment or got no answer. Whatever ends the run, each open id is listed as left, or as of unknown outcome if any try may have been stored.

**Cost.** Arguments are sent up to 12 at once, so their lines of output come in any order.

**Test.** `TakedownOutcomesTest`.
