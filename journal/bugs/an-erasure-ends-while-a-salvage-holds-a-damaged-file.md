# An erasure ends while a salvage holds a damaged file

**Found by** the storage tester, a model, by reading. No real process showed a false receipt: a whole pass must fit into the removal of one file.

**Cause.** `Salvager` had the manifest forget a damaged file before it let go of that file. A pass in between found no damaged file on record, and reported that nothing was left.

**Fix.** `DamagedFiles` counts the files that it has lent, and a pass is not over until they are back.

**Test.** `SalvageTest.erasureIsNotOverWhileASalvageHoldsAFileThatTheManifestHasLetGo`.
