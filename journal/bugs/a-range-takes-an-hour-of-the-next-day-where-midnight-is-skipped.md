# A range takes an hour of the next day where midnight is skipped

**Found by** the tester of clients, a model, who wrote no case.

**How it showed.** With the `time_zone` of São Paulo, `lte: 2017-10-15||/d` included the first hour of the 16th.

**Cause.** Rounding up added a day to the start of that day, which was 01:00. Two mistakes of the same kind lost an hour where the first or the last hour of a day is repeated.

**Fix.** A day starts at its first instant, and ends just before the next day's.

**Not changed.** The tester also saw a histogram put documents in another day's bucket in St John's on 2006-10-29, where the clocks went back from 00:01 to 23:01. A bucket is one stretch of time, and those two days are not.

**Test.** `ClockChangesTest`.

**Cost.** None.

**A second tester,** a model, found the same where a day's last hour is skipped (case `a-range-takes-an-hour-of-the-next-day-where-a-days-last-hour-is-skipped`), since the first fix took the later of two 23:59s and not the next day's start.
