# An id that looked like a log frame was replayed as one

**Found by** the model that wrote the fix for damaged logs, by reading. The tester of that fix, a model, showed it on three processes. No release had it.

**How it showed.** A document was put under an id of 74 bytes that were a whole frame, and one bit of the real frame's header was flipped on one node. After its restart, all replicas had deleted one document and gained another that nobody had put.

**Cause.** Past a damaged header the reader looked for the next at every byte, and so inside ids and sources. Checksums cannot tell a frame from a client's copy of one.

**Fix.** A frame's version is now written as a number of ten bytes. Valid UTF-8 has no such run, and no encoded number is written the long way, so a client cannot send it. Past a damaged header, only a frame with this seal counts.
Earlier releases read the same number, so the format's version stays. Asking that frames follow each other to the file's end was dropped, since a torn tail can be imitated too.

**Cost.** Nine bytes a frame. In a file that an earlier release wrote, the frames beyond a damaged header are not saved, as in that release.

**Test.** `LogTest.anIdThatLooksLikeAFrameIsNotTakenForOneBehindADamagedHeader`.
