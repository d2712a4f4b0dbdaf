# A long value under a language's normalizer held workers past its timeout

**Found by** a tester, a model. The case is `a-long-value-under-a-language-normalizer-holds-workers-long-past-its-timeout`.

**How it showed.** A keyword of 5 MB under `arabic_normalization` got no answer, and held its workers long after the client had gone.

**Cause.** Lucene's filter moves the rest of the term for each mark that it drops, within one call that nothing can stop. Counting steps showed the same in all twelve such filters, in Turkish `lowercase`, and in five stemmers.

**Fix.** Those filters and all stemmers refuse a new term of over 65,536 characters before they begin, and charge a shorter one by its square. Stored text, and a backup, are not charged. See [the design](../requests-that-multiply.md).

**Test.** `PartGrowthTest`, and `LongValuesTest.aTermThatIsTooLongToNormalizeIsRefusedOnlyIfItIsNew`.

**Cost.** Such a term was accepted if it shrank or was split afterwards. One that is already stored is as slow as it was.
