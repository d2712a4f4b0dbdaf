# Highlighting a large table filled the heap

Case: `highlighting-a-large-table-kills-nodes-by-running-out-of-heap`. Found by the answers tester, a model.

**How it showed.** Eight searches that marked every zero of a table of 11 million ended two or three nodes.

**Cause.** The highlighter made two objects for each match before it counted anything. It also kept every word
of a phrase, matched or not, and neither the source nor the field's text was counted.

**Fix.** The source, the text, each kept word and each snippet are charged before they are made, with the
escapes of HTML. A phrase keeps only the words within its reach, and stops once it has enough matches. So the
usual snippets of such a table are served, and marking all of it gets a 400.

**Cost.** With `encoder: html`, a snippet is read once more to find its length. The marks of phrases are
sorted. Not timed.

**Test.** `SearchLimitsTableTest`, the cases of snippets.
