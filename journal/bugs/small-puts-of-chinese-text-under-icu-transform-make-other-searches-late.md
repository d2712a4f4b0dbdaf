# Small puts of Chinese text under `icu_transform` made other searches late

**Found by** a tester, a model. The case is `small-puts-of-chinese-text-under-icu-transform-make-other-searches-late`.

**How it showed.** While articles of 12 KB were put, searches of another index got 429 after up to a second.

**Cause.** A small request was analyzed on the socket's thread. An ideograph takes ICU 50 µs, and was priced at 2.

**Fix.** A socket's thread gives up on a put, bulk or search as soon as it passes some milliseconds of steps, meets a transform, or needs a long analyzer built. A worker then does it from the start. An ideograph is priced as measured, and a term is transformed once in a value.

**Test.** `SlowParsingTest.whatIsSlowToAnalyzeGoesToTheWorkersHoweverShortItIs`, and `LongValuesTest`.

**Cost.** Each search of a field with a transform changes threads once more. A new document whose different words have over about 100,000 ideographs gets a 400.
