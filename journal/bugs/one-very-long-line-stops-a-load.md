# One very long line stopped a load

**Found by** a tester, a model. On nodes of 512 MB, a line of just under 32 MiB ended `load` with a 413 that named no line, and the rest of the file was not loaded.

**Cause.** Such a line is a bulk of its own. With its action it is over the node's limit for a whole request, and `load` took every refusal of a whole bulk for the end.

**Fix.** A 413 for a bulk of one line fails that line only. The first fix still read the refusal as JSON. The tester of the HTTP fixes, a model, found that nginx's 413, which is HTML, ended a load of 3,000 lines at 1,168, so its body is no longer read.

**Cost.** The message does not give the limit.

**Test.** `HeavyRequestsTest.loadSkipsALineThatIsLongerThanAWholeBulkMayBe` and `LoadBehindAProxyTest`.
