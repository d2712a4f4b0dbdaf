# Revoking the key `admin` breaks commands with `--dir`

**Open. Found by** the clients' tester, a model. Its case is `revoking-the-admin-key-breaks-every-command-with-dir`. No fix has been tried.

**How it shows.** They fail for want of `admin.key`, even with `--api-key-file`.

**Cause, as read.** `ClusterFile.clientOptions` reads that file before `Connection.open` applies the option.

**Test.** None yet.
