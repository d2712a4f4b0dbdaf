# An alias reaches a stale copy by four more ways

**Found by** a design review by a model, and then shown on three nodes. Its case is `an-alias-reaches-a-stale-copy-by-four-more-ways`.

Writes were lost after a forced swap, with two sources, by `DELETE`, and in two requests.

**Cause.** A move that was not recognized as a swap was accepted.

**Fix.** The controllers' `NameGate` refuses any pass within a family that has not caught up. See [the record of copies](../record-of-copies.md).

**Test.** `RandomOperatorTest`.
