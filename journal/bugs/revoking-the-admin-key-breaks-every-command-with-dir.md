# Revoking the key `admin` breaks commands with `--dir`

**Found by** the clients' tester, a model. Its case is `revoking-the-admin-key-breaks-every-command-with-dir`.

**How it shows.** They fail for want of `admin.key`, even with `--api-key-file`.

**Cause.** `ClusterFile.clientOptions` reads that file before `Connection.open` applies the option.

**Fix.** The option comes first, and without it the message names it. `cluster up` only reads, so it takes any admin key in the folder, or the same option. Other commands never borrow a person's key, since a receipt would bear that name.

**Test.** `RevokedAdminKeyTest`.
