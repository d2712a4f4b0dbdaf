# Searches meet code that is not yet compiled

**Open. Found by** the developer of [the practice](../practice.md#what-is-left), a model, who measured it.

**How it shows.** For about 35 s, searches are slow or refused on new nodes that have just taken a load at full speed, and on a coordinator that starts amid clients.

**Cause.** A node does not practise beside a fast load, which that made half as long again. Only a data node can stand back from searches.

**Tests.** `TimetableTest.aNodePractisesBeforeTheSearchesThatFollowAFastLoad` and `aCoordinatorThatStartsAmidClientsPractises`, which are expected to fail. They show the cause, since the rate depends on the machine's speed.
