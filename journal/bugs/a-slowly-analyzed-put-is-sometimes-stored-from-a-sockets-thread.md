# A slowly analyzed put is sometimes stored from a socket's thread

Found by a helper, a model, in a run of the tests on a busy machine.

**How it showed.** `SlowParsingTest.whatIsSlowToAnalyzeGoesToTheWorkersHoweverShortItIs` failed once.

**Cause.** `TimedAnalysis.then` gave the analysis to a worker, and attached the next step afterwards. If the worker was done by then, the socket's thread took that step. No answer was wrong.

**Fix.** The worker takes both steps as one task.

**Test.** That one, which showed the race only by chance.

**Cost.** None.
