# A client's own gaps get its put a 429

**Found by** the tester of the HTTP fixes, a model. `curl --limit-rate 20k -T` sends a document of 300 KB as 64 KiB every 3 s, and gets 429 each time: "the write waited for so long that its client may have given up". f9b1651 stores it. Nothing is lost, and a bulk at that rate is stored.

**Cause.** Since the fix of write-whose-upload-stalled-behind-haproxy-lands-later-and-undoes-a-delete, `Holdups` adds up every gap of 2 s or more as silence.

**Why it stayed open.** The node could not tell a client's bursts from a link that is cut several times behind a proxy. Counting only the longest gap would let an abandoned put undo a delete over such a link, which is worse.

**Tried.** Probing such a client with five `100 Continue`s, as a bulk is probed with spaces, on a mock server. Directly and behind HAProxy 2.6 it worked: curl, Python and Node got their 201, and a client that had gone showed after two probes. Behind nginx 1.22 with `proxy_http_version 1.1` all three hung while the put was stored, and the released Java client takes a 1xx for the answer. Both are worse than a 429. TCP keepalives during a gap would show that the link to the nearest peer is up, but not that the link beyond a proxy is, so they would give up cuts that are caught today.

**Fix.** The two ideas together. During a request `LinkWatch` has the kernel send a keepalive each second. Gaps in which the peer went unheard for 2 s are cuts, and add up as before. Of the others only the longest counts, which still catches one long cut beyond a proxy. A bulk counts them all, since it can probe its client.

On three real nodes, `curl --limit-rate 20k -T` of 300 KB got 201 after 14.7 s. Four gaps of 3 s got 201, and the same four with the route cut got 429.

**Cost.** Several cuts beyond a proxy, each under 9 s, now pass for bursts. The manual already listed cuts beyond a proxy among what no server can know. One gap of over 9 s still gets 429, and without epoll every gap counts.

**Tests.** `HangUpTest.aPutThatItsClientSendsInBurstsIsStored`, `LinkWatchTest` and `HoldupsTest`.
