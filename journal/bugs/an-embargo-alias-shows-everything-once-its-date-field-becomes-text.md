# An embargo shows everything once its date field becomes text

**Open. Found by** the clients' tester, a model. Its case is `an-embargo-alias-shows-everything-once-its-date-field-becomes-text`. No fix has been tried.

**How it shows.** An alias filters by `published` up to `now`, before the field is mapped. A first value of `""` makes it text, and a document dated 2099 is then served through the alias.

**Cause, as read.** The filter is parsed anew by each mapping, and nothing checks it when a field is added. In text `now` is a word, and digits sort before it.

**Test.** `OpenBugsTest.anEmbargoOutlastsAnEmptyFirstDate`, which is expected to fail.
