# Pauses cost searches near the peak

**Open. Found by** the benchmark of faults. With slow shards and pauses, 99.7% of the yardstick's searches were complete in time, against a target of 99.9%. The others were refused, or marked partial.

**Cause.** While two nodes of a copyset are paused, the third has all of its searches, and hedges of slow shards have nowhere to go. [Riding out a pause](../riding-out-a-pause.md) has what was tried.

**Tests.** Two in `MissedTargetsTest` are expected to fail. In the model, two paused nodes cost 1.1% of a second's searches at 33,000 a second, and none at 30,000. Random pauses at 25,000 cost 5% of two seconds with one seed of three, which was not traced.
