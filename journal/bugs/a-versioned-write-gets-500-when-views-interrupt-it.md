# A versioned write got 500 when new views interrupted it

**Found by** the simulation, in `COLLECTIONS` seeds 5001671, 5004314, 5008391 and 5011082. One node was failing, and other indices came and went every few milliseconds. Nothing was wrong or lost.

**Causes.** A write whose view ends after it was sent must renew its ballot in another version round. We had put all four down to the number of views. There were two mistakes.

- It tried the old ballot and a new one by turns, even if the old one's round had only been cut short. Each new ballot that found the write replaced spent one of its four doubts. So it gave up though no replica had refused it.
- Busy or full replicas turn a put away at its version round, because a refusal is still certain there. They did the same to the renewal, when it no longer is, and though they had stored the change.

**Fix.** `Proposer` renews until that is refused. A put that has been sent asks for versions as a removal does (`Operation.intent`), and its store meets the same limits as before. No message has changed.
On the code of `5c2822c0` the four seeds fail, and with this change they pass.

**Limit.** Two round trips must still fit in one view before the write's timeout.

**Tests.** `InterruptedWriteTest` has one for each.

**Still open.** `itIsAcknowledgedThoughNoViewLastsTwoRoundTrips` shows the limit, and is expected to fail. [A rebuild's last step](a-rebuild-never-ends-while-another-indexs-aliases-keep-changing.md) must fit in one view too.
