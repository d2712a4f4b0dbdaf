# A join took down a put that a GET and a 409 had shown

**Found by** a tester, a model. The case is `a-join-takes-down-a-put-that-a-get-and-a-409-have-shown`.

**How it showed.** A put got a 500 during a join. A `GET` and a repeated `_create` then showed its document, and the join took it down.

**Cause.** `JoinGate` held back only acknowledgements.

**Fix.** A read or a conflict that would show such a document gets a 503. See [pending joins](../pending-joins.md).

**Test.** `AliasMoveTakedownsTest.noReadShowsAPutThatTheJoinWillTakeDown`.
