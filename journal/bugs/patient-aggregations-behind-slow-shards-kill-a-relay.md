# Patient aggregations behind slow shards kill a relay

**Found by** an outside tester, a model (case `patient-aggregations-behind-slow-shards-kill-a-relay`). Large aggregations with `timeout=60s` ran a relay of 384 MB out of heap.

**Cause.** A relay held every part for up to a third of its job's time, and nothing counted them.

**Fix.** It charges them to a share of the size that a coordinator has. With no room, it passes a job's parts on as they come, so the bound costs messages and no shards.

**Test.** `RelayMemoryTest`. The case itself did not kill the old relay in one run on three busy cores.

**Left.** A job's first 64 KB are not counted.
