# A short regular expression held a socket thread for seconds

Found by a tester, a model, by reading.

**How it showed.** `(a?){999}`, `(\W?){999}` and `<1-2147483647>{0,990}` each took over 3 s of processor time to parse,
in a query or an aggregation's `include`. A large class of characters, repeated, took as long at every shard, in one step.
A thousand opening parentheses overflowed the stack. `(a&b){2}`, which matches nothing, threw at every shard; random
patterns found that.

**Cause.** The limit counted states, but the cost follows transitions. Optional parts in a row have the square of their
number, and a class or a range of numbers counted as one. Lucene's own limit ignores transitions too. Each of a request's
32 patterns, and 256 more in aggregations, had the whole limit, and had it again for each of 200 indices and 256 searches.

**Fix.** `AutomatonSize` bounds the transitions before any is built, and all of a request's patterns share 100,000.
Each is built once.
Lucene's limit is divided by the widest state's transitions. A pattern may have 200 groups. Aggregations and snippets
run the automaton as it is, without a table of states by characters. An empty automaton is replaced by one that Lucene can run.

**Cost.** Some patterns that OpenSearch takes, such as `.*a.{12}` in a query, get a 400.

**Test.** `RegularExpressionsTest` and `ProximityQueriesTest`.
