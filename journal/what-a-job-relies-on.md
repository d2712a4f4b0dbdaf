# What a job relies on

A job resolved its names, mapping and matches once, and then acted for minutes. Eight scripts of an outside tester, a model, lost data or copied old text that way.
Two guards, `requireNoSwap` and `onlyWhile`, each covered one change for some kinds of job.

## Names and mappings

| option | verdict |
| --- | --- |
| Stop at any new revision | One dynamic field, or a join of lineages, would end every job on the index. |
| Follow the name to its new index | Half of a walk would be in each index, and a delete would reach an index that nobody previewed. |
| Send the alias, filter and mapping with each write | A new format for nothing: a write is bound to its index's revision already. |
| **Look the names up again for each try, and work at that revision** | Chosen: `IndexBinding`. |

A search or a listing is bound to no revision, but brings the catalog up to date. So it is checked after its answer.
A changed filter stops the job, since a wider one would delete more than was previewed. A changed mapping only has the query read again.

## A takedown's condition

A delete is a compare-and-set. A takedown cannot be: it outranks every version as soon as one replica has it.

| option | verdict |
| --- | --- |
| Search again just before | It leaves the batch's whole wait for its window unguarded. |
| Delete on condition, and then take down | A crash in between leaves no receipt and no erasure, and a second run no longer finds the document. |
| A pending takedown that a ballot decides | Exact, but a new kind of version in logs, segments and backups. |
| **Check the version in the takedown's own version round** | Chosen. One that has stood still for 2 s is not sent. |

So a write that was acknowledged before that round spares the document, and one that overlaps the takedown may lose.
At first a document that matched at 16 looks in a row, and was rewritten during each, was taken down with no condition, so that no busy writer could keep a court's order from it. That could take down a version that did not match, and [has been replaced](bugs/a-job-takes-a-busy-document-to-match.md).

## Cost

A job no longer begins while the controllers are away. One with `max_docs` runs on one thread. A reindex with a query makes one more search and one more read for each batch.

These are seconds for 40,000 small documents, with three nodes on four cores of a busy machine. Each is a single run.

| job | `5c2822c0` | now |
| --- | --- | --- |
| A whole reindex | 3.3, 2.0 | 4.1, 3.1 |
| A reindex with a query | 4.9, 4.0 | 15.6, 17.8, and 6.3 on a new cluster |
| An update by query | 5.7, 10.2 | 4.5, 10.9 |
| A delete by query | 2.4, 0.9 | 1.7, 1.5 |
| A takedown by query | 1.4, 0.7 | 1.7, 1.2 |

The spread of the second row is unexplained. In its quick run most of the time went to the target's writes.

## Details of the behaviour

A job that is sent again succeeds only when two replicas of each shard have what earlier tries left. It begins no write after a 409. The controllers have half of its `timeout` to confirm the names, or it gets 503. A takedown by query checks a changed document again up to 500 times, and wins over a write that overlaps it. Conflicts and `noops` do not count towards `max_docs`, `dry_run` shows the same documents, and such a job runs on one thread. A coordinator runs 32 previews at once. Results never quote a document.
