# Very large mappings can unseat the controllers' leader

**Open. Found by** a developer, a model, while checking [changes of several indices](a-change-of-several-indices-gets-400-and-changes-some-of-them.md). It has no script.

**How it shows.** Three nodes of 2 GB, each with every role, shared three cores, and a client kept adding fields. Giving 11 indices settings of 1.9 MB caused no election. Raising them to 3.8 MB caused 15 in 25 s. The change was acknowledged, no node ended, and one of 109 puts got a 503. No command passed the log's limits: one of 45 MB got a 400.

**Cause.** Not found. Entries are small, so the guess is that encoding and applying such mappings keeps a node from its heartbeats for the 150 ms of an election's timeout. It was not run with a core for each role.

**Tried.** One command for all the indices, and all their commands side by side: both ended in a 500. Now they go in turn.

**No test**, since it depends on the machine's speed.
