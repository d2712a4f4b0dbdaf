# 1,000 machines

**The question.** Does a cluster of the brief's width form, load, serve and keep its promises, and what fills first? No such cluster has served a search. Local processes share cores and have free packets, so they cannot say what 927 leaves of one core can carry.

**And before it,** one cell of it on 109 machines: do the scripts work on real hosts, and does the new router work on leaves of one core? The whole can be paid for only once.

**1,000 machines could not be had:** the most on offer was 500. So the run has 500, with the brief's 1,000 shards of 3.
