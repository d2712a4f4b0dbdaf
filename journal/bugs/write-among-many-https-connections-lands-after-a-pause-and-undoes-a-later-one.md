# A write among many HTTPS connections landed after a pause, and undid a later one

**Found by** the second tester of the HTTP fixes, a model. A coordinator behind HAProxy over HTTPS was paused for 14 s while 2,000 searches came for it. Of 20 deletes among them, whose client gave up after 10 s and put the documents again, 5 were stored when it woke, and in another run all. 059159c9 stored 4. The case is `write-among-many-https-connections-lands-after-a-pause-and-undoes-a-later-one`.

**Cause.** HAProxy sends a request only after its handshake. Busy with 2,000 of those, it sent some over 2 s later, and `Holdups` took their connections for idle. A request was also charged with a pause only if its first bytes were read within 2 s of it, however long they had lain in the socket.

**Fix.** A request is taken to have waited for its handshake if it follows within as long as that was held up. All of a handshake counts as silence. `Holdups` also asks the kernel when the first bytes came, and counts from then, or from the pause that they came in or just after. Only epoll has that date.

**Wrong guess.** The kernel's date alone, which left the case failing.

**Cost.** One more system call for each request. The first put on a connection whose handshake met a pause may get 429, for as long again as that pause.

**Tests.** In `HoldupsTest`: `aBusyProxyMayBeSlowToSendTheRequestThatWaitedForItsHandshake` and `aHandshakeThatIsReadLongAfterAPauseHasWaitedThroughIt`.
