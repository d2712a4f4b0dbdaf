# Composite pages loop or end early when the format loses part of a date

**Found by** a tester, a model. Its case is `composite-pages-loop-or-end-early-when-the-format-loses-part-of-a-date`.

**How it showed.** With `dd/MM/yy`, 1931 came back as 2031 and the pages ended. With `yyyy-MM-dd` on `terms`, the first page repeated for ever.

**Cause.** `after_key` was printed in the format, and parsed again unchecked.

**Fix.** It gives milliseconds wherever the text would not read back as the same moment.

**Test.** `FieldOptionsInSearchTest.compositePagesAddUpWhateverTheFormatLoses`

**Cost.** None.
