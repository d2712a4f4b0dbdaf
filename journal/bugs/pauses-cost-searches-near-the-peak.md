# Pauses cost searches near the peak

**Open. Found by** the benchmark of faults. With slow shards and pauses, 99.7% of the yardstick's searches were complete in time, against a target of 99.9%. The others were refused, or marked partial.

**Cause.** While two nodes of a copyset are paused, behind or starved, the third has all of its searches, and hedges of slow shards have nowhere to go. It misses some if its host leaves it too little time. [Riding out a pause](../riding-out-a-pause.md) and [standing in](../standing-in.md) have what was tried.

**Tests.** Two in `MissedTargetsTest` are expected to fail. In the model, two paused nodes cost more than 0.1% of a second's searches at 33,000 a second in about half of the seeds. Random pauses at 25,000 cost over 2% of two seconds with one seed of three, which was not traced.
