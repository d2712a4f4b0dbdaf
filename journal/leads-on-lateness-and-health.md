# Leads on lateness and health that were no bugs

Testers, models, left these as leads. The fixer of the deadline, a model, judged them.

| lead | finding | by |
| --- | --- | --- |
| An upgrade in the middle of a takeover never ends the doubt in a node's cursors. | It ends once the former member has been copied. If a peer is marked, that member may have the only other copy of a write, so the wait is needed, and `status` names the node. If it is gone for good, that takes an override. | `LogFaultsTest.anUpgradeInTheMiddleOfATakeoverEndsOnceTheFormerMemberRuns` |
| A dead coordinator or relay leaves health green. | It does, and every request through the other coordinators is served. One that was retired would otherwise keep `wait_for_status=green` from ever passing. `wait_for_nodes` counts them. | reading |
| `StallMargin` ages only at ticks. | An idle coordinator ticks every 100 ms. | `RoutingTest.aCoordinatorThatKeepsStallingAnswersEarlierUntilItHasStopped`, whose last search follows 11 s of rest |
| A search with long steps that needs over two thirds of its `timeout` ends partial. | It can, if it overruns its second turn just before a third of its time is gone. The answer is in time and marked partial. Not starting it again would let it hold up other searches, and a step cannot move to another thread. | reading |
| A replica with a stalled index holds a bulk for 30 s. | That is the documented pace of a load. Deletes and takedowns pass it, and a bulk's own `timeout` ends the wait. | reading |
| A finished copy pins its files for 30 s, which delays erasure. | Erasure has an hour by default. | reading |

The leads on new and cold relays, on proofs that spend the hedge budget, on a stuck copyset and on long runs of writes to one id have `bug-*.md` files of their own.
