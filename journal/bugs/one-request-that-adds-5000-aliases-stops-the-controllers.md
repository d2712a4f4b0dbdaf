# One request that adds 5,000 aliases stops the controllers

**Fixed. Found by** a tester, a model.

**How it showed.** The request got a 500 after 17 to 29 s, and took effect. The followers then opened their logs again and again, and with one node killed, puts failed for minutes.

**Causes.** `AliasChange` copied an index's aliases for each action, and searched every index for each name. `NameGate` looked for an alias's write index inside two loops over its indices. And `Progress` took a follower that applied nothing for 10 s for a broken one, even in the middle of an entry, so the replay met the same entry again.

**Fix.** Both classes index their names once. `Progress` reports a follower that is in a slow entry, and leaves it to finish, whatever the command.

Milliseconds of CPU to apply one command among 1,000 indices, in `CommandCostTest`. Each resulting ledger was the same, byte for byte, so stored logs replay alike.

| command | before | `AliasChange` alone | and `NameGate` |
| --- | --- | --- | --- |
| Add 5,000 aliases to one index | 19,187 | 127 | 114 |
| Move them to its copy | 35,498 | 2,436 | 257 |
| Create an index with them | 7,843 | 128 | 222 |
| Delete 999 indices with five aliases each | 3,735 | 223 | 261 |
| Remove an alias of 999 indices from 300 | 4,006 | not comparable | 331 |
| Delete 200 of 999 that share five aliases | 7,341 | not comparable | 1,114 |

The last is still a product: each name passes from each index that goes to each that stays.

**Tests.** `CommandCostTest` and `ProgressTest`.
