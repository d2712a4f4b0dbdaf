# The migration needed three times the disk that the upgrade steps ask for

Case: `migration-needs-more-disk-than-the-upgrade-steps-say`, by the operator's tester, a model.

**How it showed.** 12 MB of old segments became 37 MB, and on a tight disk neither release started.

**Cause.** A segment with under 16 MB of short sources stores them as they are, since a merge will soon
pack them. A migration on a small heap or many cores writes only such segments, and merges none.

**Fix.** The migration compresses short sources in segments of any size.

**Cost.** It trains a dictionary for each segment that it writes.

**Test.** `MigrationRoomTest`. The script shows the bug only with enough cores: on two, one thread has
all the heap, and the unfixed build passed.
