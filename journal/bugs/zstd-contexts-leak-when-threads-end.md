# Zstandard's contexts leaked when threads ended

**Found by** a storage tester, a model, by reading. We did not measure it on a node.

**Cause.** Each thread kept up to three native contexts in `ThreadLocal`s, and the library frees one only when it is closed. The store's pools end a thread after five idle minutes,
so a node with occasional work lost some native memory each time.

**Fix.** `PerThread` has a `Cleaner` close them once their thread has gone.

**Cost.** One more thread.

**Test.** `PerThreadTest`.
