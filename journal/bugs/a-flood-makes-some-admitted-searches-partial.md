# A flood makes some admitted searches partial

**Open. Found by** the [checker of the promises](../runs/promises-checked.md#after-the-last-change-on-16-cores), a model. Of the searches that a flood admitted, 85 of 12,611 and 72 of 11,577 were partial, and marked so.

**Cause.** It is not traced. The window admits searches that then cannot finish, and its slack has not been ruled out. No fix was tried.

**Test.** `MissedTargetsTest.aFloodLeavesNoAdmittedSearchPartial` is expected to fail. It offers three times the capacity, and 0.7% of the admitted searches are partial.
