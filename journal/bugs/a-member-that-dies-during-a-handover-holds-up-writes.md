# A member that died during a handover held up writes for almost 2 s

**Found by** the simulation, in one of 1,000,000 small seeds at c7ce977c: `simulation/simulate --trace 878762`. It has not been seen on real nodes.

**How it showed.** A shard moved from b to d, and a died 10 ms after d had taken its seat. Only a had any fault, yet a put with the usual 2 s was told that its outcome was unknown. Nothing was lost.

**Cause.** Until the newcomer has copied from two of the three old members, the shard needs both the others for a majority. d had copied from c and turned to a.
It gave a 1.5 s and checked every 375 ms, though b was ready. The put had already spent half a second waiting for a.

**Fix.** A newcomer's first patience with each source is 375 ms. It has only moments to make up, so its questions are short.

**Cost.** Where its sources are slow, a newcomer gives each up twice more before it waits as long as it used to. What it has stored is kept.

**Test.** `MoveTest.aMemberThatDiesDuringAHandoverHoldsUpWritesForUnderASecond`, which failed first. The seed passes on c7ce977c with this fix.
