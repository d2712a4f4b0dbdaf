# Behind a proxy, a repeated takedown calls its id absent

**Open. Found by** the tester of the fixes to the commands, a model. Through nginx with a URI in `proxy_pass`, a second `takedown /a` says that no document has the id, and exits 1, though a takedown is safe to repeat. The document stays down.

**Cause.** `IdLookup` tells a taken-down id from an absent one by its receipt, and a receipt is read by a path, which [such a proxy changes](bug-a-proxy-turns-one-id-into-another.md).

**Not fixed.** No fix has been tried. One way is to look for such ids in the list of receipts, which has them in its body, at the price of reading all of it.

**Test.** `ProxyPagesTest.aTakedownOfAnIdWithASlashCanBeRepeated`, which is expected to fail.
