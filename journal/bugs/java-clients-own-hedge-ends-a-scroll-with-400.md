# The Java client's own hedge ends a scroll with 400

**Found by** an outside tester, a model. Its case is `java-clients-own-hedge-ends-a-scroll-with-400`.

**How it shows.** A second page that takes longer than the hedge delay can get "this [scroll_id] has been used". On busy cores, 28 of 150 scrolls did, and none with `withHedging(false)`.

**Cause.** `Call.goAround` hedges every read, but a scroll's first id works once. The loser's short 400 can overtake the winner's page.

**Fix.** The client numbers each call, in the header `Quillstone-Call`, and coordinators take that number for the token's spender. That covers a lost answer and a proxy's retry too. Not hedging scrolls would have left those, and made a scroll wait for a paused node. Allowing any second use would give a repeated page to a client that never takes the new id.

**Test.** `SharedScrollTokensTest.theAttemptsOfOneCallSpendItTogetherThoughTheyCross` and `ClientTest.theAttemptsForOnePageOfAScrollShareANumber`.
