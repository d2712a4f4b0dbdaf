# Where the time goes

**The question.** On the yardstick a query costs 5.8 ms of search, over twice what the same jobs cost on one machine, and the data machines are 90% busy at 25,000 a second. Which code and which threads take that time on real machines, what do the slowest 1% wait for, and why are writes refused with a rack stopped? One machine cannot say: its cores share one cache, and its packets cost almost nothing.
