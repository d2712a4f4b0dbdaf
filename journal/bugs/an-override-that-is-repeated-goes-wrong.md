# An override that was repeated went wrong

**Found by** a tester, a model, who read the code for what a second run changes. Both were shown on real nodes.

## `override trust` twice buried a redaction

An operator gave the override, saw no majority come since the other nodes were still down, and gave it again. A replay of version 3 then beat the left-out version 5 for 20 of 20 ids, and for none after one override.

**Cause.** Writes with a version stay one epoch behind, so the second run moved them past the left-out copy.

**Fix.** They stay where they are if the last override has not led to a majority, since nothing can have been written in its epoch. If the shard did serve in between, they must move on: a higher version has to beat that epoch's plain writes. The manual says so now.

**Test.** `EpochsTest`.

## A node slept through a second `accept-loss`

The controllers were put back from one copy twice. The second time the data nodes were paused, so no controller heard of the first loss, and both got era 1. A node exits only for a later era than its own, so none did. Their position was ahead of the new log's, so every read of the controllers seemed to be answered by what they held. They went on taking writes by the lost state, while health was red and said that they were recovering. Restarting one of them split the shard's members between the two states.

**Fix.** An era's high bits are the time of day, in steps of 16 s, and its low five bits count the losses that are known. The node that is given the override reads the clock, so all controllers get one number. Every check of eras then works as it did, also that of a controller which returns with the log of the other loss.

| option | against it |
| --- | --- |
| Compare the views' floor in each update | There is none until a data node has started, and an answer to a read carries no update to a node that seems to be ahead. |
| The clock in the low bits of the term | The nodes could be told where the era began, but a returning controller could not. |
| The clock alone | Collections skip a range of shard numbers for each loss, so they need the count. |

If the clock has gone back and no node tells of the first loss, the second era is the lower. Once a node of the first is heard, [the controllers stand down](../one-era-and-one-set.md), and status asks for another override, which goes above both. Two losses that share a count skip the same range of shard numbers, so a node whose folders could pass for another index's [joins only on an empty one](../catalog-at-the-join.md).

**Test.** `DisksTest`.
