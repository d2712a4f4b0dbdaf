# The Java client's throttle never ended

Case: `java-clients-throttle-never-ends-when-answers-take-over-230-ms`. Found by the tester of leads, a model.

**How it showed.** After 3 s of overload, a client 240 ms away refused every search of an idle cluster for good.

**Cause.** A search that the client gave up on counted as a refusal, and its real 200 was ignored.

**Fix.** Giving up only keeps the throttle from lapsing during a stall. The share of refusals counts what the cluster really answered, however late.

**Cost.** Nothing.

**Test.** `CallTest.answersThatComeAfterTheirSearchesWereGivenUpEndTheThrottle`.

**The case was replaced.** It made its overload with slow shards, for which an idle cluster no longer sheds load. Its slow link now gives the 429s. It still fails on f9b1651.
