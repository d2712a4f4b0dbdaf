# After `accept-loss` a retired leader never hears data nodes of 0.6

**Open, with no test in the project. Found by** a tester, a model, who attacked [going on from a retired log](../going-on-from-a-retired-log.md). The case has this file's name.

**How it showed.** The controllers were upgraded and changed, and then lost their folders, while the data nodes still ran 0.6. The override was taken and the retired controller led, but no node joined until the data nodes were upgraded. Nothing was lost.

**Cause,** by reading. The referral that names the retired leader goes only to nodes of feature version 9.

**Untried.** Such a leader could hand over to a follower that has caught up.
