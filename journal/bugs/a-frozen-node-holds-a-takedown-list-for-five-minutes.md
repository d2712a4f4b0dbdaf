# A frozen node held up a list of takedowns for five minutes

Case: `a-frozen-node-holds-a-takedown-list-for-five-minutes`. Left open by [an earlier fix](takedown-file-gives-up-for-good-after-one-coordinator-hangs.md), and shown by the developer who took the lead, a model.

**How it showed.** With one coordinator of three frozen, `takedown --file` of 40,000 ids had not ended after 150 s.

**Cause.** Its bulks waited as long as those of `load`, which a busy node may leave unread and which cannot be sent twice. Takedowns have room of their own at a node, and are safe to repeat.

**Fix.** Such a bulk is given up after 30 s of silence, and its ids are tried again in the next round. The case then took 80 s, on overloaded cores.

**Cost.** A link that cannot carry the twelve bulks in the sockets' buffers within 30 s makes them be sent again. `Client.sendPatiently` is public.

**Test.** `BulksOfCommandsTest.aTakedownDoesNotWaitForMinutesAtAFrozenNode`.
