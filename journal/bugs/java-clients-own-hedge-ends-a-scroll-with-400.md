# The Java client's own hedge ends a scroll with 400

**Open. Found by** an outside tester, a model. Its case is `java-clients-own-hedge-ends-a-scroll-with-400`. No fix has been tried.

**How it shows.** A second page that takes longer than the hedge delay can get "this [scroll_id] has been used". On busy cores, 28 of 150 scrolls did, and none with `withHedging(false)`.

**Cause, as read.** `Call.goAround` hedges every read, but a scroll's first id works once. The loser's short 400 can overtake the winner's page.

**Test.** None yet.
