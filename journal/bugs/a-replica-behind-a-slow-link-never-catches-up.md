# A replica behind a slow link never caught up

**Found by** a tester, a model, whose script was lost. The fixer of health, a model, showed it again in a simulated world and on three processes.

**How it showed.** On a link that needs a few seconds for one message of a copy, a recovery, a move and a marked replica's catching up never ended. Behind a proxy of 150 kB a second, a node had not recovered 6 MB of documents after 125 s and 35 MB. With the fix it took 53 s and 8 MB.

**Cause.** A request was repeated every second, and each repeat brought another copy of its large reply. The next reply queued behind those, so each took longer than the last. After 24 s the copy was given up and begun again.

**Fix.** A peer repeats such a request only once a small reply on the same connection has overtaken the large one, which is then lost or not yet sent (`Protocols.trailerOf`). The small requests are ones that every release answers, and that for a file keeps its export from lapsing.
`Copying` still leaves a silent source, but listens on. An answer that comes later than its patience doubles the patience, past the usual 24 s.

**What failed.** An earlier fix waited for as long as any message came from the source. A recovery then stayed for ever with a source that could no longer hear it, while that node's coordinator kept sending writes. Only the copy's own answers may extend its time.

**Cost.** A lost reply takes one more round trip to replace.

**Test.** `SlowLinkTest`, whose `aRecoveryLeavesASourceThatStillTalksButHasStoppedHearing` guards against the earlier fix.
