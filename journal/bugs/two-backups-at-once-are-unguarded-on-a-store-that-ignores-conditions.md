# Two backups at once are unguarded on a store that ignores conditions

**Open. Found by** the author of [backups in buckets](../buckets.md), a model, by reasoning. No real store has shown it.

**How it shows.** Two commands write one backup or one list at once. Both succeed, and the later replaces what the earlier sealed.

**Cause.** Only `If-None-Match` and `If-Match` keep them apart, and nothing checks that the store heeds those. A trial put of an object that exists would tell, and was not built.

**Test.** `ObjectWriterTest.twoCommandsDoNotBothSealABackupOnAStoreThatIgnoresConditions` is expected to fail.
