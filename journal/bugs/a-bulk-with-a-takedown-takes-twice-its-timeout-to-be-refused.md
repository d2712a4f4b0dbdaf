# A bulk with a takedown takes twice its timeout to be refused

**How it showed.** With no majority, a bulk of a put and a takedown that named no `timeout` was refused after 3.6 s, where 2 are promised. Such a bulk could also say `was_live: null`.

**Cause.** Only a bulk with a `timeout` kept its last quarter for the takedowns, and any other gave them a whole one more. Their second try could find nothing but the first.

**Fix.** Every mixed bulk keeps that quarter. A takedown whose outcome is unknown says whether it had read a document, and the second try's answer counts that.

**Tests.** `UpdateApiTest.aBulkThatMakesNoProgressSharesOneTimeoutWithItsTakedowns` and `aTakedownThatIsSentAgainSaysWhatEitherTryFound`.

**Cost.** The other actions of a mixed bulk give up after 1.5 s without progress, where they had 2.
