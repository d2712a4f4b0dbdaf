# The console's facets count wrongly

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A decade counted a document once for each of its years. Under an alias, a facet left out an index that had its field as a keyword, if another had it as a text with `.keyword`.

**Cause.** `years.js` added up the years' counts. `fields.js` kept `court.keyword`, which only one index had, and called it "court".

**Fix.** A decade is counted by the filter that choosing it sets. A document's years outside the chosen span, which gave spans such as 1993–1980, are no longer listed. A field is a facet only if every index that maps its source has it. To count each index by its own path would need a request to each by name, which a key that is limited to the alias may not send, and which would lose the alias's filter.

**Test.** `ConsoleFiguresTest`.

**Cost.** One more request for each date facet that shows decades. Such an alias has no facet for that field.
