# New credentials overwrote the old secrets

Case: a lead, shown by its test. Found by the operator tester, a model, by reading.

**How it showed.** With `ca.pem` moved out of the folder, as when it is handed to a client, the next `credentials` command made a new authority and new API keys over the old ones.

**Cause.** Only the certificate was taken as the sign that the folder has credentials.

**Fix.** A folder that has the authority's key and no certificate is refused.

**Cost.** Nothing.

**Test.** `KeyringTest`.
