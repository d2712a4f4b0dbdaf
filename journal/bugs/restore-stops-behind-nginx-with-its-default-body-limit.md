# `restore` stopped behind nginx with its default body limit

Case: `restore-stops-behind-nginx-with-its-default-body-limit`. Found by the tester of the clients, a model.

**How it showed.** `load` and `backup` worked through nginx, but `restore` stopped with "the answer with status 413 is not JSON", and so did each `--resume`. Nothing was restored.

**Cause.** A bundle is a little over 1 MiB, which is nginx's limit. `restore` did not split it, as [`load` splits a bulk](load-stops-behind-nginx-with-its-default-body-limit.md).

**Fix.** It halves a bundle that gets 413, down to single writes, and names a document that is too large alone. Every piece but the final one is sent with `more=true`, which writes it and does not count the bundle.

**Not chosen.** Pieces under numbers of their own would not match the controllers' count when a restore is resumed with another limit. Smaller bundles would not help the backups that exist.

**Cost.** One parameter, sent only after a 413. Nodes of an earlier release refuse it, so there the restore still stops. Each bundle that is too large is sent once in vain.

**Test.** `RestoreBehindAProxyTest`.
