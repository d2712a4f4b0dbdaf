# A dump that stops at the first total misses documents

Open. `elasticdump` stops once it has as many hits as the first page of its scroll counted. A scroll is live, so documents that are added ahead of it
take up some of that count, and as many of the last ones are never asked for. It says "dump complete".

While 2,000 puts of new ids ran, a dump of 5,118 documents had 4,754 of them. With `--size=2000000000` it had all.

| way out | why not yet |
| --- | --- |
| Leave out hits that were written after the scroll began | An edited document would be skipped, which is worse. |
| Leave out only those that were *created* since | Right, but no version says when its id was created. It needs a place in the row. |
| Give the page that reaches the count all that is left | It breaks `size`, and works only while under 10,000 hits are left. |
