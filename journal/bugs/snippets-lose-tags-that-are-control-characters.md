# Snippets lose tags that are control characters

**How it shows.** With the tags U+0002 and U+0003, or a space, a tag at either end of a snippet is gone.

**Cause.** `FieldHighlighter` trimmed the snippet after it had put the tags in.

**Fix.** It trims the text outside the marks first, which also saves a copy.

**Test.** `PagesTest.textThatIsNotIndexedHasSnippetsWhoseTagsAreKept`.
