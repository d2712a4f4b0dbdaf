# Three replicas damaged in different places lost whole shards, and a missing manifest lost everything

Found by reading, by the design reviewer (a model). The journal had admitted the first half. Neither had
a script.

**How it showed.** One wrong byte made a node delete every segment of every shard in that file, before
any peer had supplied anything. With a different byte wrong on each replica, all three did. A missing
manifest made a node take all its segments for garbage, without a line in its log. The log was then
replayed into no shard and trimmed.

**Fix.** Damage now costs a node only the versions that it hit.

- The damaged file leaves the index but stays in the folder, and the manifest names it under `damage`.
  Its shards become *incomplete*: their other segments stay, and the log is still applied to them, but
  they answer no read. Replication sees a loss, as before.
- Where it used to create the shard empty, `Salvager` first applies each row of the file that passes its
  own checksum. To replication that is an old disk under a blank seat. So the peers supply the rest,
  and if all are damaged each ends with the union of the three. They still wait for `override trust`,
  since none can show that nothing was lost on all three.
- Without a manifest every segment is treated so, those of format 1 too.
- The file goes once all of it was salvaged, or its shards serve again or are dropped. On a tight disk
  it also goes once all that passes is committed and the rest was read and is wrong. Until then no
  erasure pass on that node reports any shard as done. Each start tries the file again.
- A file that could not all be read is tried every 30 s, and once more before it goes. If it has become
  readable, its shards are lost and salvaged again. Otherwise an override after a long outage, which had
  passed for bad sectors, would delete sound files.

**What was rejected.** The review proposed hard links to the last commit in a side folder. That keeps
the bytes but gives nobody a way to get the documents out, misses what only the log has, and needs room
for a second copy of the node.

**Two traps.** A merge under way took the shards of a source that had left for dropped, and would have
thrown away the other sources' documents. It is now abandoned. And `HolderCounter` assumed that every
live document is of a shard that can be read.

**Limits.** A segment that is cut short, or whose directory no longer leads to its rows, gives nothing.
With a damaged directory, sources packed with its dictionary are left out, since they cannot be checked.
A segment of format 1 has one checksum, so it gives all or nothing.

**Cost.** A damaged shard is analyzed again from its own file before it asks its peers, and then compares
every id with them, in place of a streamed copy. Receipts wait while a damaged file is kept. A disk with
no room for what is salvaged does not heal until it is given some. The manifest has an added component,
which takes no bytes on a sound node.

**Tests.** `SalvageTest`, `CommitterTest`, and on real processes
`DamagedSegmentsTest.threeReplicasDamagedInDifferentPlacesLoseNothing`. Two tests of `DurabilityTest`
asserted the deletion. One now expects the file to stay until its shard is dropped. The other, that no
shard comes back in part, is replaced by `aDamagedShardAnswersNothingAndComesBackWithAllThatIsSound`.

**Since then.** Rows are found [without the segment's end](damage-at-a-segments-end-loses-its-sound-documents.md), and a replica that gets all its versions back [needs no override](a-minute-of-read-errors-leaves-every-shard-waiting-for-an-override.md).
