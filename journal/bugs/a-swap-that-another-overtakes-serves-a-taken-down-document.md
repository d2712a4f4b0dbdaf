# A swap that another overtakes serves a taken-down document

**Found by** a tester, a model. Case: `a-swap-that-another-overtakes-serves-a-taken-down-document`.

**How it showed.** The overtaken move added its alias to a reload that still had a taken-down id, and joined nothing.

**Cause.** That of [two swaps at once](two-swaps-at-once-both-succeed-and-leave-the-alias-on-two-indices.md).

**Fix.** The `Rename` carries the aliases that it rested on (`NamesSeen`). The controllers reject it if they have changed, and the request is read again.

**Test.** `NamesSeenTest`.

**Cost.** None that shows.
