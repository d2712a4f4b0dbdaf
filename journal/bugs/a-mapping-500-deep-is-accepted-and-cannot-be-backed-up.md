# A mapping 500 deep could not be backed up

**Found by** an outside tester, a model. The case is `a-mapping-500-deep-is-accepted-and-cannot-be-backed-up`.

**How it showed.** A field with 500 dotted parts was accepted, and `backup` then failed.

**Cause.** Each part was shown as two levels of JSON. From about 48 parts the backup was written, but had more levels than a request may, so it could not be restored.

**Fix.** Past 40 objects the rest of a path is shown as one dotted name. A limit on depth would not have helped the mappings that are stored already. `PUT _mapping` refuses whatever could still not be read back, such as a `_meta` of 99 levels.

**Test.** `RestoreSafetyTest.aMappingIsRestoredHoweverDeepOrElseRefused`.
