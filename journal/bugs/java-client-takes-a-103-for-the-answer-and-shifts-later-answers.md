# The Java client took an interim response for the answer

Case: `java-client-takes-a-103-for-the-answer-and-shifts-later-answers`. Found by the tester of leads, a model.

**How it showed.** Behind a proxy that sends early hints, each call got the answer of the one before, and a refused put read as 200.

**Cause.** Any whole response ended the exchange, a 1xx too.

**Fix.** A 1xx is passed over.

**Cost.** Nothing.

**Test.** `ClientTest.anInterimResponseIsNotTheAnswer`.
