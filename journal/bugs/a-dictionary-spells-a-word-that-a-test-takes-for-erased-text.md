# A dictionary spells a word that a test takes for erased text

**Found by** a whole run of the tests at `9560a716`, and traced by the storage tester, a model. It was listed as "erased text can outlast its pass". The fault was the test's.

**How it showed.** In `ConcurrentShardsTest`, just after an erasure had reported nothing left, a segment's file had two matches of a word that should have gone. It showed in 8 of 148 runs on overloaded cores.

**Wrong guess.** The two matches were taken for one document's term and source, and so for a race between a pass and a merge.

**Cause.** A segment's Zstandard dictionary is made of pieces of its live sources, cut at any byte. The test's words came from a counter, so a seam could spell another of them: `zq534` and `0qz` read as `zq5340qz`. A segment has its dictionary twice.

| words | product | runs with a match |
| --- | --- | --- |
| Counted | Unchanged | 8 of 172, always inside the dictionary. Twice the trainer's input was recorded, and lacked the word. |
| Random, of 63 bits | Unchanged | 0 of 172 |
| Random | A pass that does not wait for merges | 3 of 10, all outside the dictionary |

**Fix.** The test uses random words. Its threads, workload and checks are unchanged, and the last row shows that it still finds a real race.

**Test.** `ConcurrentShardsTest.noDictionarySpellsAWordThatItsSegmentNeverHad`, which fails each time with counted words.
