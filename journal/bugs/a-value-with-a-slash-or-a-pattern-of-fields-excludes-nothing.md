# In a search box, a value with a slash or a pattern of fields excludes nothing

**Found by** a tester, a model. Its case is `a-value-with-a-slash-or-a-pattern-of-fields-excludes-nothing`.

**How it showed.** `smith -folder:/sealed/2021` and `smith -court.*:juvenile` found the excluded document.

**Cause.** No name was taken before a slash, so that a URL stayed text, and none with a star.

**Fix.** A name or pattern of the mapping is a field before anything but `//`. A value between slashes, which may be meant as a regular expression, is refused.

**Test.** `DroppedClausesTest.aSearchBoxKnowsEveryNameOfTheMapping`

**Cost.** None.
