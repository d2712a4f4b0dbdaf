# A folder that was replaced during an upgrade kept text that later receipts called erased

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A node was upgraded from 0.5 onto an empty folder. After the upgrade, a new receipt said `erased` while the old folder had the text.

**Cause.** A node named its folder only as it started or purged, and could not do so below feature version 8.

**Fix.** `FolderNamer` names it as soon as the version has risen, by a report that 0.6 knows too. From then until that is on record, the node answers no poll about erasure.

**Limit.** A receipt that closes before an upgrade from 0.5 has ended is as true as that release's.

**Cost.** A node that first joined during such an upgrade looks replaced, and needs `override wiped --replaced`. It did before too, but only from its next start.

**Test.** `FolderNamerTest`.
