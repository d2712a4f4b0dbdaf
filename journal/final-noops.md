# A noop is stored again under a ballot

A client whose write got a 500 makes sure by an update to the state that it wants. If the document already looked so, the update answered `noop` from its read. The abandoned write, on a replica that the read had not asked, still ranked highest and later spread.

| option | verdict |
| --- | --- |
| Read all three replicas | The abandoned write may still be in the network, and a noop would need all three. |
| Claim a ballot and store nothing | A replica stores whatever it is sent and keeps the greatest. Its promises are not durable. |
| An ordinary conditional put, reported as `noop` | It changes `_seq_no`, so one client's noop would give another's `if_seq_no` a 409. It would also index the document by today's mapping. |
| Store the same write under a new ballot | Chosen. A contested `GET` already does that, so replicas of the last release need nothing new. |

`Write.keeping` goes through `Proposer.propose` like any conditional write, and so takes the shard's epoch too. A reader's rewrite does not, and would have lost to an abandoned write of a later epoch. Since it changes no document, it can be refused even after it was sent.

An update's 404, 409 or 400 need outrank nothing, but must pass the gates for restores and overrides. `Write.checking` passes them and writes nothing. It names the version that was read. Asking the gates alone would be wrong if a restore brought the document and ended between the read and the question.

**Cost.** A noop takes a write's two rounds, log space and indexing, where it took one read, and full disks refuse it. A `_version` that is not external rises. An update that fails takes one more round.

The simulation's `CONDITIONS` seeds send both, and its oracle holds earlier writes below a noop. 6,000 seeds pass. The checker's races have a `NOOP` step.

## Details of the behaviour

A `noop` costs as much as a write. It keeps `_seq_no`, but may raise a `_version` that is not external.
