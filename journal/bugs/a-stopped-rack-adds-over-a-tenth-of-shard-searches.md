# A stopped rack added 11% of shard searches

**Not reproduced. Found by** a developer, a model, [on 300 machines](../runs/separate-machines.md).

That figure is not of hedges. It compares the busiest second's shard searches with the mean before the fault, so it includes the load's own variation.
From reading, `ServerCounters` can also put into one second what a stopped node did just before its pause and just after it.

On three nodes of one core at 200 *pages* a second, with one rack stopped for 10 s, every search was good. Hedges were 240 of 233,568 shard searches, or 0.1%, and 1.2% in their busiest second.
The driver's busiest second was 10% above the mean before the fault, and its seconds before the fault were up to 8% above it.

Only a run on many machines, which counts hedges by themselves, can settle the first figure.

**Test.** `DeadlineUnderFaultsTest` holds a simulated `RACK` to 110% of what each second's queries needed, and passes.
