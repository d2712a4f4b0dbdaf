# An index block that changed after its first check spoiled searches

The journal had admitted it, in library-assumptions.md. On three real nodes we changed one letter of a term in one running node's segment:
195 searches then gave 0 of 2,000 hits as complete, and after the fix none did.

**How it showed.** A block of the searchable index passed its check, left memory, and came back from the disk changed, with no error. Searches on that node
then missed or misranked documents, and said that they were complete, until the scrubber reached the block. A merge could copy such a block under good checksums.

**Cause.** `Section.check` summed a block only at its first use, and the kernel tells nobody when it reads a mapped page again. Dictionaries, norms, columns and ids were summed only when the segment was opened.

**Fix.** Each load from a searchable index notes its block in the search's `BlockUses`, and the search sums those blocks before it answers. If one fails, it declines its shards, and the segment is repaired.
A merge verifies its sources again before its result is installed.

| not chosen | why |
| --- | --- |
| Sum again at each `check` | It would have passed the old test and fixed little, since most reads make no such call. |
| Forget checks after a second, or when `mincore` finds a page absent | A page can leave and return between two looks. |
| Sum only if the process has had a major fault | Read-ahead and other processes bring pages back without one. |

**Cost.** Each load has a test and a store more. On 500,000 standard documents a turn of a search read 79 blocks on average, so 1.3 MB are summed for it.
With this and the other fixes, a search takes about twice the CPU of `f9b1651`. We kept it, since it ends a wrong answer. With little memory, a miss reads its whole block of four pages. A merge reads its sources once more.

**Limits.** A page that is wrong at its use and right again at the check is missed. So is what a search takes from a cache on the heap, in the second or so between another search's failed check and the segment's removal.

**Test.** `ChangedBlockTest`. It used to assert that a second `Section.check` throws. It now changes a term in a running index's file, and expects a search to be declined and a merge to copy nothing.

**Since then** [no file is mapped](../owned-memory.md), which has replaced this fix.
