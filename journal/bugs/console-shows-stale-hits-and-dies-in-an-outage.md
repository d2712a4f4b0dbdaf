# The console showed stale or false state

Case: entries 6 to 13 of the console's faults. Found by the console tester, a model.

**How it showed.** Old hits stood under new words, a filter could be neither seen nor cleared, pasted titles found nothing, U+E000 inverted highlights, a page opened in an outage stayed dead, counts went negative after a restart, and warnings replaced one another.

**Cause.** The page assumed that every request is answered at once, in order, and by the cluster.

**Fix.** The last answer is dimmed and inert until the next comes. A filter is drawn whether or not it has a bucket. The words go as a `search_box`, and matches are marked with a random tag. What the page needs is asked for until it is known. Readings carry their time, and begin again when a counter falls. Each kind of warning has its own box.

**What was tried or weighed.** The first test of the counters assumed a reading that the page had rightly dropped as that of another process, and timed out. The test was wrong, and now feeds a counter that grows.

**Cost.** Nothing.

**Test.** The other tests of `ConsoleFaultsTest`, and `SearchBoxTest.aPastedTitleFindsItsDocument`.
