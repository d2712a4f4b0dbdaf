# A seed of the simulation did not replay

**Found by** `OVERRIDE` 181, which once failed `PROGRESS_AFTER_HEALING` among other seeds, and passed alone. Of 21 seeds of that scale, 7 ran differently in two JVMs.

**Cause.** We suspected the order of a hashed set, and were wrong. Three traces of one seed parted where a template was stored. `TemplateEdit` checks a template on a virtual thread, and simulated time ran on meanwhile, by as much as the machine's load allowed. That thread also changed the world's queues, which have no lock. The test of replays covered only `SMALL`, which stores no template.

**Fix.** `CollectionService` is given the executor for edits of templates and mappings. A node's is the same as before, and the simulation's is a simulated loop.

**Test.** `SeedsTest.theSeedsOfTheOtherScalesReplayToo`. It runs in one JVM, so it would miss an order that differs only between JVMs.

**Cost.** None to a node.
