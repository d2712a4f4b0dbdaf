# `search_after` skips hits that tie

**How it shows.** Paging 100 documents by a date that ten share, with each hit's whole `sort`, gives 70 and no error.

**Cause.** Ties go by id, but a hit's `sort` had the id only if the sort named it.

**Fix.** A hit's `PlaceCursor` has its id, and its index among several, wherever another hit may share its values: beside one that does, at the end of a full page, and on every later page. The next search then sorts by id too.
Values that a program made itself have no cursor, so `PlaceCheck` looks up the hits that have them, and refuses the page if there are several, or none at a score that writes move.

| option | verdict |
| --- | --- |
| Refuse every sort without `_id` | Breaks programs whose values are unique. |
| The id only when a page ends inside a tie, as first proposed | Needs one more hit from every sorted search, and fails a client that goes on from an earlier hit, as one does that asks for one more than it shows. |
| The id on every sorted hit | Simplest, but every sorted answer would differ from OpenSearch's. |
| Own values start at the tie's first hit | Loops for ever once a tie fills a page. |
| Own values skip the tie, as in OpenSearch | Right for a program that means "after this day", and a silent loss for one that pages. They send the same request, and the first can use `range`. |

**Test.** `SearchAfterTest`; for several indices, `PagesTest.pagesOfSeveralIndicesAddUpToTheWhole` and `valuesThatTwoIndicesShareAreNoPlaceToGoOnFrom`.

**Cost.** About 14 characters and the id, for each such hit. Own values cost a second search, of two hits with no text, unless they name `_id` in one index and no score. A search of several indices no longer fetches one hit ahead.
