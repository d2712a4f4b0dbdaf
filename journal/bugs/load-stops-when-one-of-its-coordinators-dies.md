# `load` stopped when one of its coordinators died

**Found by** the clients' tester, a model, as the control of `load-hangs-past-its-60-s-on-one-frozen-coordinator`.

**How it showed.** With three coordinators, the death or freeze of one ended the load with "run this again". So did a proxy's 502, and a restart of the only coordinator, though the manual gives the cluster 60 s.

**Cause.** No bulk without an answer was sent again, lest its first copy land over a later record of the same id.

**Fix.** It is sent again, up to three times. Its first copy can do harm only if one of its ids is then given other content, so only that stops the load, and not even that if nothing listens at the coordinator's address any more. After a patient call has timed out, the client avoids that coordinator until it is ready.

**Cost.** A frozen coordinator holds the load up once, for 60 s. The ids of each unanswered bulk stay in the heap.

**Test.** `BulkSenderTest`.
