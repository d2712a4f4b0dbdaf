# One authority for each cluster, and API keys by hash

## The problem

Whoever can reach a node's ports can read, change or take down every document, and a false peer could
vouch for a stale replica. The safe set-up has to be the default, and to take one command.

## Options

The losers were not built, so this was decided on properties and not on measurements.

| question | chosen | against the other way |
| --- | --- | --- |
| Links between nodes | Mutual TLS, with a certificate made out to each node's name | With one shared secret, any node could answer under another's name, and so count twice in a quorum. |
| Checking a peer | By that name | A check by host passes every node on one machine. |
| API keys | 256 random bits, of which nodes keep a SHA-256 | A slow password hash would be paid on every search, and random keys do not need one. |
| Changing keys | Nodes reread a file | Keeping them at the controllers would spare the copying, but is one more stored format. |
| Injected faults | Served only by a node started with `--faults` | If every node served them, one mistaken request could stall or cut off a real one. |
| Validity | Ten years each way | Short lives would let a skewed clock split the cluster. The price is that one certificate cannot be revoked. |

What TLS and keys cost is in [the figures](end-to-end-speed.md#longer-runs-tls-memory-and-the-driver).

## A wrong guess

Loopback was taken to need no guard. A web page can make its visitor's browser post a takedown there,
or point its own host name at loopback and read. Nodes now refuse both.
