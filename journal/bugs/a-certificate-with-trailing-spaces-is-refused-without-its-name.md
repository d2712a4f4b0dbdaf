# A certificate with trailing spaces is refused without its name

**Found by** the clients' tester, a model. Case: `a-certificate-with-trailing-spaces-is-refused-without-its-name`.

**Cause.** Netty's reader of PEM takes no space after a header, and its message was passed on as it was.

**Fix.** The JDK's `CertificateFactory` reads the text, and a refusal names the file.

**Test.** `ClientTest.aCertificateMayHaveTrailingSpacesAndABadOneIsNamed`.
