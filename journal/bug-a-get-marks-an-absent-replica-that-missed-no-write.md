# A GET marks an absent replica that has missed no write

This bug is open.

**Found by** a tester, a model. One replica was paused while clients only read old documents. The other two were then killed. The one left had every write, and still answered no query until another was back. The answers said that they were partial.

**Cause.** A GET that hears from only two replicas cannot know that the third has the version. So `Settling` stores it again and marks the third, or a later search there might show an older one. The two log it at new positions, which the third can reach only through them.

**Why it is not fixed.** Leaving the mark out would risk a wrong answer. A cure needs the replicas to say which versions are already settled, which changes the protocol. None was tried.

**Test.** `ReadMarksTest.aReplicaThatWasAwayWhileAnOldDocumentWasReadAnswersAlone`, which is expected to fail.
