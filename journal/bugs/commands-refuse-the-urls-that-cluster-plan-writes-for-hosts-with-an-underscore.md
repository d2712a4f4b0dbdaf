# Host names with an underscore were refused

Case: `commands-refuse-the-urls-that-cluster-plan-writes-for-hosts-with-an-underscore`. Found by the clients tester, a model.

**How it showed.** The commands refused `https://search_01:9400`, which `cluster plan` had written.

**Cause.** `java.net.URI` finds no host in such a name. Behind that, the JDK refuses to hold a certificate against one.

**Fix.** `Host` reads the name from the authority. For such a name TLS checks the chain, and the client then requires that the certificate lists exactly that name, before it sends a byte.

**What was tried or weighed.** Refusing such names in the plan would have broken clusters that other clients already reach.

**Cost.** Nothing.

**Test.** `SecurityTest.aHostNameWithAnUnderscoreMustBeTheCertificatesOwn`, which tries a wrong name and a wrong authority too.
