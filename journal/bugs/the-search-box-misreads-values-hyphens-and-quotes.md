# The search box misread some values, hyphens and quotes

Found by a tester of fixes, a model, which sent the same texts to two builds and pasted 7,852 real titles and passages.
Its case is `search-box-misreads-values-hyphens-and-quotes.py`.

**How it showed.** New with the box's one grammar, and mostly as complete answers:

- `published:>2005-01-01||+1y` lost its year, `10^6` its 6, and `title:court^100` all its hits.
- `kind:"The \"Big\" Co"` and `OR` alone found nothing. A range with a no-break space got a 400.

Older: `section 1(a)-(j)` and `"Star Wars"-style` excluded their own documents, `circuit", "United States` found nothing,
and `state:OR` got a 400. Reading 30 KB of `a-` took 3 s, and so, newly, did 30 KB of `[ ` in a field.

**Cause.** The box's patterns knew less of a value than `query_string` does, and took any hyphen after a quote or a parenthesis for an
exclusion. Two of them read to the text's end from every sign.

**Fix.** A value has a pattern of its own, a phrase knows escapes, and a hyphen excludes only where a word starts. A phrase of signs alone is
a word. The reader itself notices a field, in place of a second pattern. The first try let `\"` leave `"C:\users\"` unclosed.

**Cost.** `"a b"-c` no longer excludes `c`. Text that names a field is read twice.

**Test.** `SearchBoxTest`, of which 16 cases failed before. Only the case checks the time.
