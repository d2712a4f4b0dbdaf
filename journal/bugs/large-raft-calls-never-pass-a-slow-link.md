# A large call between controllers never passed a slow link

A lead from reading, by a model. It was shown in a test of `Calls`, and not on real processes.

**Cause.** A call was sent again whole every 75 ms and given up after 300. A batch of 2 MB that took
longer was never answered in time, and its copies filled the link.

**Fix.** A call over 7 KiB is sent once. Its repeats carry only its id, and its time grows with its size.

**Cost.** A large call that is lost fails, and Ratis sends a new one.

**Test.** `CallsTest`.

The same lead says that split votes left one-core controllers without a leader for 2 s. That was not
tried, and nothing was changed for it.
