# An index block that changes after its first check spoils searches (open)

The journal had admitted it, in library-assumptions.md. No script shows it.

**How it shows.** A block of the searchable index passes its check, leaves memory, and comes back from
the disk changed, with no error. Searches on that node can then miss or misrank documents, and say that
they are complete, until the scrubber reaches the block. Ids, versions, sources and masks are not affected.

**Cause.** `Section.check` sums a block only at its first use, and the kernel tells nobody when it reads a
mapped page again.

**Not fixed, and no fix was built.** Summing each block at every use would read 16 KB for each few bytes
that a search needs. Forgetting the check of blocks that `mincore` finds absent would narrow the window
and not close it, since a page can leave and return between two looks. A file system with checksums turns
such a page into a read error, which is handled.

**Test.** `ChangedBlockTest`, marked as a known bug.
