# A segment whose inode was unreadable stopped every start

**Found by** a developer, a model, from a storage tester's lead. It was shown on the real index over a faulty disk, and not on a real file system.

**How it showed.** Each start ended with `cannot read 1.segment, and has removed nothing`, though the rest of the disk worked.

**Cause.** A file that could not be opened never counted as a bad sector, since the cause is usually a lack of file handles or of permission.

**Fix.** A segment that cannot even be looked up, which takes no handle, is judged like any other read that fails. After 30 s on a disk that works, it is damaged, and its shards heal from their peers.

**Limits.** Such a file cannot be removed either. It may have text, so that node's erasures fail, and health is yellow, until the file system is repaired.
The manifest, the log and the small files cannot be replaced without their inodes. For those the node still stops and names the file, which loses nothing.

**Cost.** None.

**Test.** `LostInodeTest`, which failed first.

**Still open.** `itStartsWithoutItsManifestToo` shows the second limit, and is expected to fail.
