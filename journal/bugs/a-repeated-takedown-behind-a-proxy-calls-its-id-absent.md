# Behind a proxy, a repeated takedown called its id absent

Case: `a-repeated-takedown-behind-a-proxy-calls-its-id-absent`. Found by the tester of the fixes to the commands, a model.

**How it showed.** Through nginx with a URI in `proxy_pass`, a second `takedown /a` said that no document has the id, and exited 1, though a takedown is safe to repeat. The document stayed down.

**Cause.** `IdLookup` tells a taken-down id from an absent one by its receipt, and a receipt was read only by a path, which [such a proxy changes](a-proxy-turns-one-id-into-another.md).

**Fix.** A node also gives a receipt at `GET /archive/_takedown?id=…`, and the command asks so for any id that needs escaping. A node of an earlier release refuses that, and is then asked by the path.

**Not chosen.** The list of receipts has the ids in its body, but all of it would be read for one mistyped id, and it is refused while any shard is away.

**Cost.** One more route. With nodes of an earlier release, such an id takes two requests, and the old answer remains behind such a proxy.

**Test.** `ProxyPagesTest.aTakedownOfAnIdWithASlashCanBeRepeated`, and `RecordsTest` for the route. The first one's fake node had the receipt in its list, and now has it at the new route. Its assertion is unchanged.
