# Frozen buffers piled up while fields were added in a disk stall

**Found by** an outside tester, a model, who read the code.

**How it showed.** It was not run on a cluster.

**Cause.** Each new field freezes the open buffer. With 1,000 fields that took 13 MB, and was counted as a small part of it, so puts did not wait.

**Fix.** An unused field takes 8 bytes of a buffer, and a used one's fixed cost is counted.

**Test.** `GrowingMappingTest` holds what a hundred such buffers allocate to what they are counted for.
