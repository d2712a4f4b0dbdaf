# A stalled delete says `not_found`, and removes a versioned put (open)

**Found by** `OVERRIDE` seed 69000231, as `EXISTENCE_CHANGES_ONCE`, among 1,000 fresh seeds. It replays.

**What happens.** After an override, a plain delete reads that its id is absent, and its stores are lost for 100 ms. Meanwhile a put with an external version is cleared, stored and answered `created`. The delete then arrives, wins, and is answered `not_found`. The two overlap, so the document may be gone, but the delete should have said `deleted`.

**Likely cause,** from the trace alone. The delete took the override's epoch, and the put kept the older one. So the delete outranks the put despite its lower clock, and a put that goes ahead of a lapsed claim assumes the opposite.

**Not fixed,** and it has no scripted test yet.
