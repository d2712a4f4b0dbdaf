# A bulk in doubt claims a creation

**Found by** the second reader of the changed tests, a model, in `CONDITIONS` seed 387. No release had it: 0.6 gave such a write a 500.

**How it showed.** An overtaken bulk of a put and a delete of one id said `created` and `deleted`. With its neighbours, that made three creations and one deletion.

**Cause.** Only the last write of a run was answered as being in doubt. The oracle did not notice, since the product's own flag of doubt turned off all its checks of those words. A mutant that inverted every word and set the flag passed 150 seeds.

**Fix.** Every write of a run in doubt says `updated` or `not_found`. The oracle demands that, and a rival for each doubt.

**Test.** That seed, in `SeedsTest`.
