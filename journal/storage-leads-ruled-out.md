# Leads in the storage engine that were ruled out

A developer, a model, tried each of these once.

| lead | trial | outcome |
| --- | --- | --- |
| The late `InternalError` of a mapped read escapes its `catch`, and ends a periodic task for good. | `Workers.repeat` ran a chore of one mapped load 300,000 times under a node's options, so that it could be compiled and inlined. Its file was then cut short. | The task went on through 583 faults. The real chores load many calls deeper. |
| A bad sector in a controller's Ratis segment is never healed. | On three real nodes over FUSE, the first block of both of one controller's segments failed every read. | It set its log aside and was green after 15 s. With another node killed, a put succeeded. `RecoveryTest.aLogThatStaysUnreadableIsFetchedAfreshOnceTheOthersHaveTheirs` covers it. |
| Buckets are counted by number, so long keywords exhaust the heap. | Three real nodes of 512 MB held 6,000 different keywords of 30 KB. They got `terms` aggregations of size 10 and 6,000, four at a time. | Each got a 400 that names the limit, and all nodes lived. |
