# Racing operators leave an alias stuck on two indices

**Found by** `RacingSwapsTest`.

An alias was added to a former home beside the present one. Removing it from either got a 400, so no `GET` worked.

**Cause.** Leaving a guest counted as a pass to the home, and the guest's old versions as writes that the home lacked.

**Fix.** Only what clients have written to the guest since it became one is looked for.

In a second form, a swap of the home made the guest a home too, and neither could then become the write index. It now stays a guest.

**Test.** `CopyHistoryTest.aGuestStaysOneAcrossASwapOfTheHome` and `CopyHistoryTest.aFormerHomeThatIsAddedBesideThePresentOneCanBeRemovedAgain`.
