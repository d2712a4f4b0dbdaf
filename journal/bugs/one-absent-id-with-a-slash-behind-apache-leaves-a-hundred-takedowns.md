# One absent id with a slash left a hundred takedowns, behind Apache

Case: `one-absent-id-with-a-slash-behind-apache-leaves-a-hundred-takedowns`. Found by the tester of the clients, a model.

**How it showed.** `takedown --file` got ten live ids and `2024/17`, which no document had. It failed for all eleven after 60 s, at every run.

**Cause.** Apache answers a path with `%2F` with a 404 page of its own. The failure to read that one receipt was taken for a failure of the look-up's whole batch.

**Fix.** Such an id's receipt is [asked for by a query](a-repeated-takedown-behind-a-proxy-calls-its-id-absent.md). A receipt that still cannot be read fails only its own id, with the reason.

**Cost.** None.

**Test.** `ProxyPagesTest.aReceiptThatIsRefusedHoldsUpNoOtherId`.
