# Revocations that spread

**Problem.** Each node went by its own `api-keys.json`. A node that was down while the operator copied a new list came back with the old one, and a revoked key took a document down there under green health (401, 401 and 200 from three nodes).
A list could not even say that a key was revoked: a key that it lacked might as well be one that was added later.

**Choice.** The list names revoked keys by hash, for ever. Nodes merge those sets, which only grow, so order, repeats and old disks do no harm.
Each node compares a sum with every controller's node once a second, and the whole set travels only if the sums differ.
A starting node takes no key until it has heard enough (`RevocationGossip`).

| option | why not |
| --- | --- |
| Health warns that lists differ | The key still works. |
| A command in the controllers' log | No revocation could spread without a leader, and `accept-loss` could take one back. A node that cannot join would know none, and that is just when it must check the key of `override`. |
| The newest whole list wins | Two copies of the operator's folder, or one restored from a backup, would bring a key back. Any node could also grant keys to the others. |
| A key that leaves a list counts as revoked | Copying an old list by mistake would revoke every newer key for good. |
| A lease: no key after some seconds without the controllers | Their outage would stop searches. |
| Gossip with random peers, always | In time every pair of 1,000 nodes would hold a TLS connection. Peers are used only while most controllers are silent, and then the same ten or so. |

We reasoned about these and built only the one.

**Wrong first guesses.**

- "A majority of the controllers is enough." Two that were both away make a majority that knows nothing. So a majority counts at once only with a node that has itself learned, and otherwise after 3 s, in which running nodes come to it.
- "Only a start matters." A paused node misses as much. It now learns again after a pause of 5 s, and goes on after 3 s if nobody answers.

**Cost.** After a full stop, keys work 3 s after the start, which the warm-up mostly hides. A controller gets one more small message a second from each node. A request costs one more look-up in a set and a reading of the clock.

**Limits.** A running node that is cut off from all others cannot learn, and does not refuse. After a full stop, a revocation that no controller among those started has stored is unknown until a node that has it starts.

**Tests.** `RevocationGossipTest`, and `SecurityTest.aKeyStaysRevokedOnANodeThatWasAwayAndHasTheOldList`.

## What a tester found

A tester, a model, sent the head of a bulk, revoked its key, and sent the body 7 s later. It got 200. So a request that begins over a second after its head has its key checked again, and a quick one pays only a reading of the clock.
And `--revoke` of a key that had been taken off the lists by hand deleted its file and recorded nothing, so it went on working on 2 of 4 nodes. The hash now comes from that file.
