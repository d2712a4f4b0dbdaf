# The console's facets count wrongly

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** A decade counts a document once for each of its years. Under an alias, a facet leaves out an index that has its field as a keyword, if another has it as a text with `.keyword`.

**Cause.** `years.js` adds up the years' counts. `fields.js` keeps `court.keyword`, which only one index has, and calls it "court".

**Tests.** Two in `ConsoleFiguresTest` are expected to fail. No fix has been tried yet.
