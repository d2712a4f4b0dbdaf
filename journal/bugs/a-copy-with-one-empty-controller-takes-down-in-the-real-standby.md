# A copy with one empty controller takes down in the real standby

**Found by** the tester of the second site, a model, in the fix for copied folders. Case: `a-copy-with-one-empty-controller-takes-down-in-the-real-standby`.

**Cause.** An empty controller that reported before the copied ones was recorded as sound. Its next report then counted as that of one which had stayed, and cleared the doubt about the others.

**Fix.** A folder that is new on record speaks for no other until one that has stayed has spoken after it. The first two that a standby hears of are believed.

**Cost.** One more entry of the controllers' log for each new folder.

**Test.** `ControllerFoldersTest.anEmptyFolderThatReportsFirstDoesNotSpeakForTheCopiedOnes`.
