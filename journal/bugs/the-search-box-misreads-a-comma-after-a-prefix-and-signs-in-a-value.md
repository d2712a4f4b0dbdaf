# The search box misread a comma after a prefix, and signs in a value

Two leads from another model, shown on three nodes by the developer who took them, a model. 12,000 random texts showed the rest.

**How it showed.** `e-mai*,` and `title:hab*,` found nothing, in complete answers. `title:~5`, `title:[PDF]`, `kind:[a to z]` and `OR:x` got a 400 in the words of Lucene's parser. `kind:~ann` could not be searched.

**Cause.** A prefix had to end in its star. In a named field every tilde and every pair of brackets reached the parser unescaped, as did a field's name that spells an operator.

**Fix.** Punctuation after a prefix is left out. In a named field that holds only for text, since a keyword may end in a comma. A tilde is an operator only at the end of a word. Brackets that are no range make a phrase, unless they hold a `to`: that is more likely a mistyped range, and gets a 400 that shows the form.

**Cost.** `kind:[a z]` finds nothing, where it was refused.

**Test.** `SearchBoxTest`, of which 20 cases failed before.
