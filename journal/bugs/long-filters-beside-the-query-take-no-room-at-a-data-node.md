# Long filters beside the query took no room at a data node

**Fixed. Found by** a developer, a model, reading the code. No node was seen to run out of heap.

**Cause.** A data node decodes a long task only if it has room for it, since any number of coordinators may ask it. It judged a ranking by the bytes of its query.
A `post_filter`, the filters of aggregations and of score functions, and a `highlight_query` travel in the `RankFrame`, which was decoded on arrival and not counted.

**Fix.** A task is long if its frame is, and a frame is decoded when it is first needed.

**Test.** `EncodedTaskTest.aLongQueryBesideTheMainOneMakesATaskLong`.
