# A swap follows a reindex that is not yet on record

**Open.**

**How it shows.** A reindex's coordinator is paused or killed before the controllers have its `AnnounceCopy`, so its client gets no answer. A swap through another node is then accepted, and with `remove_index` it deletes the source: 0 of 5 documents were left. With a target that exists, pauses 0 to 10 ms after the request showed it, and none from 25 ms on. If the reindex creates its target, the window lasts until that has opened.

**Cause.** Nothing links the two indices yet, so the move passes for a rollover. `ReindexApi` announces only after `AutoCreation` has waited for the opening.

**Way round.** Swap only after the reindex has answered that it ended well, and delete the source afterwards.

**A fix** for the created target would carry the sources in `Create`. No record can close the first window. Refusing a request that both deletes an index and gives its name to an empty, unrelated one would, since a rollover deletes nothing.

**Test.** None yet.
