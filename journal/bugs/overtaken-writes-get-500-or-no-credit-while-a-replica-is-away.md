# Overtaken writes get 500, or no credit, while a replica is away

**Fixed. Found by** a tester, a model, on three real nodes with too few cores, one of them paused. Bulks of the same 2,000 ids were sent at once, and took longer than a claim's 100 ms.

| bulks at once | all nodes up | one paused |
| --- | --- | --- |
| Two of puts and two of deletes | No 500 in 24,000 items | 148 got 500. Before the claims, none did. |
| Three of puts of new ids | Each of 6,000 ids was `created` once. | All three said `updated` for 42 of 6,000 ids, and for 111 of 10,000 in another run. |
| Two of puts of new ids | | Each of 10,000 ids was `created` once. |

## Nobody said `created`

An overtaken put leaves `created` to a rival that leaves the same occupant. Two kinds of rival never claimed it.

- One that had read a live document, and so changed nothing. It is now no rival, since it is as if it had read the overtaken write. A rival that *changes* what the overtaken write leaves still counts. Sparing that kind is [what was wrong before](../exact-existence.md#what-the-simulation-found).
- One that a replica had cleared as a creation, and whose writer then went by the other two. The random test found this once the first was fixed. A claim that overtakes is now bound to the occupant that its last round read, so every replica knows what it will say.

## The 500s

An overtaken write began afresh only if all three replicas had stored its rival first. What matters is less than that: no other answer may rest on it. Every answer needs a majority, so a majority can vouch that the write is *void*, if each notes these ways to rest on it.

| way | how a replica knows, or prevents it |
| --- | --- |
| A write follows it | The replica cleared a claim by the occupant that it leaves, or its own claim came with a low clock. |
| A `GET`, a ballot or a refusal reads it there | The look-up notes that. |
| A `GET` finds it on one replica alone, and writes it back | The others report it as overtaken, and the `GET` reads again. |
| That one replica calls it decided, from its peers' logs | They call the shard contested until the rival arrives, for at most 2 s. |

So a write that arrives *before* its rival can be void too. It asks again for up to a second, where it used to give up after 64 ms. Nothing changes for a write that nobody overtakes.

Of 1,000 simulated races each, in which every message takes up to 400 ms:

| | all up: before, now | one paused: before, now |
| --- | --- | --- |
| Three puts, and none says `created` | 13, 0 | 29, 0 |
| 500s of a put and a delete | 57, 9 | 65, 0 |
| 500s of two puts and two deletes | 206, 68 | 179, 40 |

Counting a majority of "stored after its rival" alone changed almost nothing in such races, since most writes arrive first. Resent claims and copies from a peer's log also counted as readers at first, which cost most of the gain.

## The rest

A third write or a `GET` may have rested on the write, or one of the majority never heard its claim in time, or the rival's coordinator died. Stored again, it could take effect twice. That was a 500 in 0.6, though the write is durable and only its label is in doubt. It is now acknowledged, and says `updated` or `not_found`. In [a routed index](../routed-order.md) writes make no claims, and learn their outcome from the versions that follow.

A 500 is left for a creation and a write with `if_seq_no`, for a put whose id another routing may have taken, and for a versioned write that may still stand on top of its rivals. That one did not come first, so `updated` would be untrue of any order. We first kept the 500 for every versioned write, and the simulation's promise of service failed in seed 2285 of `SMALL`. Replicas now say whether a greater version has come.

**Tests.** `OvertakenWritesTest`, and `OverlappingWritesTest.aPutThatADeleteOvertakesIsAnsweredWithAReplicaPaused`.

**Still open.** Plain puts and deletes are now [always acknowledged](../routed-order.md). A write with an external version or a condition can still get that 500, and so can a put whose id another routing has taken meanwhile. `OverlappingWritesTest.andIsToldThatItWasRefused` shows the last, and is expected to fail.

## Writes that were never overtaken

Five fresh seeds gave this 500 with one bad node ([the campaign](../runs/simulation.md#fresh-seeds-at-84943d6a5)). In two, a majority had confirmed the write before any later ballot, and only its mark was missing when the view ended. Asked again, a replica doubted it, since a later ballot's look-up was under way just then.

- For a write with a ballot, the replica knew that it had stored it first, but only in that write's own contest. The routed contest now goes by the same moment.
- A replica keeps nothing of a plain write. So its coordinator now remembers a majority's confirmation (`StoreRound.Item.confirmers`), which stands if two unbroken replicas vouch for it.

`InterruptedWritesTest.oneThatAMajorityHadConfirmedIsAcknowledgedAmidWritesOfAnotherRouting` plays both stories, but passes without these changes too: it misses the instant of the look-up. So the cause is read from the traces and the code, and no test needs either change yet.

A write that was really passed over, and that the later writes forbid, has no better answer. A 200 fits no order. A 409 promises that nothing was written, and a search of the replica that has it may have shown it. One that they allow could be made again, if it knew that none of them built on it. That needs each version's predecessor, which nothing records.
