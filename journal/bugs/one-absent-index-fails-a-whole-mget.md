# One absent index failed a whole `_mget`

**How it showed.** A list of bookmarks with one into a deleted index got a 404, and none of the others.

**Cause.** Each name was looked up while the body was read, and the refusal ended the request.

**Fix.** A name that leads to no single open index fails its own items, once the controllers have confirmed the names. A 403 or a 503 still fails the whole, as does the name in the path, on which `quillstone takedown` relies.

**Test.** `ChangingNamesTest.anAbsentIndexFailsOnlyItsOwnItemsOfAnMget`.

**Cost.** None where every index exists.
