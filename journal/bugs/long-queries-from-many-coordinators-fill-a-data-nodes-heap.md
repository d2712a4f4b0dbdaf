# Long queries from several coordinators filled a data node's heap

**Found by** a tester, a model. A hundred clients sent searches of 60,000 ids each to two coordinators of 3 GB. All three data nodes, of 256 MB, ran out of heap. Many coordinators with heaps like theirs would do the same.

**Cause.** Each coordinator bounds its long queries by its own heap. A data node decoded all that came, and bounded only their number.

**Fix.** A task of over 1 KiB stays encoded until `CallIntake` finds room for it, and holds that room until its call ends. Any other is declined, so other replicas are asked. Relays do the same. `SearchWeight` moved to the model for this.

**Wrong guess.** The report blamed a queue in the transport. A bound on the open jobs alone kept the nodes alive.

**Cost.** Long queries may hold a sixteenth of a data node's heap, beside its other shares. Past that, answers are partial: 147 of 247 in the case above. A long task that is malformed is declined, where it closed its connection.

**Test.** `LongQueriesTest`.
