# The peak through real faults, in width and in depth

[Release 0.6 missed its targets](release-0.6-under-real-faults.md) on machines that were a third idle. These runs follow the changes to how nodes coordinate.

## The questions

1. **The yardstick.** With TLS, does it hold 25,000 queries and 6,000 writes a second at 99.9% through seven real faults and an erasure pass, and at 99% with two controllers paused? What causes each miss, and what is the highest rate? One machine cannot cut a rack's power or lose packets between racks, and its cores serve half that rate.
2. **Width.** Do 225 leaves of two cores hold 12,000 a second? The model says so, but it never explained the real run on 453 leaves.
3. **Depth.** Do 200 million documents on 100 machines hold 10,000 a second through an erasure pass? No smaller cluster has 6 million documents a node together with the floor of a hundred shards.

The scripts were first tried on 17 small machines, for four minutes.
