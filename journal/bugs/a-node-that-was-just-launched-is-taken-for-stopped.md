# A node that was just launched is taken for stopped

**Found by** the reviewer of unsteady tests, a model, reading `SlowStartTest`, which counts the running nodes right after their launch. It was not seen to fail there.

**Cause.** The `cluster` commands know a node by the settings file on its command line. The launcher passes through `setsid`, `env` and `bash` to `java`, and in each `exec` Linux shows an empty command line. On a busy machine that was so in 5 of 12 launches for 40 reads or more, as late as 114 ms after the launch. A `cluster down` that looked just then would leave the node running, and a `cluster up` would start it twice.

**Fix.** `NodeProcess` looks again while a process has a program but no command line, for 2 s at most. One that has ended has no program, so nothing waits for it.

**Test.** `NodeProcessTest`, with a launcher that never stops turning into itself. Without the fix 98 to 371 of its 2,000 looks missed the node.
