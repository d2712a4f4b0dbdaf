# `override wiped` for an absent node ended the wait for a folder that nobody had wiped

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A node had replaced its folder, and was then lost. The operator wiped its last disk and gave the command, twice, since the advice stayed. A receipt then said `erased` while the replaced folder had the text.

**Cause.** The command meant the replaced folder if there was one, and else the absent disk, and nothing said which.

**Fix.** `--absent` and `--replaced` name the disk, in the command, the route, its answer and status's advice. With neither, it means the replaced folder of a node that is up, or the disk of one that is away, as the manual had it. A node that is away and has a replaced folder is refused.

**Cost.** That one refusal.

**Tests.** `OperatorTest.theWordOnOneOfANodesDisksNeverEndsTheWaitForTheOther`, and the one after it.
