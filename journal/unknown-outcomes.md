# What a client is told when a write's fate is unknown

## The problem

b975c48 answered 504. The stock Java, npm and Python clients send a request again after a 502, 503 or
504, whatever its method. With every disk of three nodes stalled, one `index()` with no id stored
**four copies**, from opensearch-js 3.9.0 and from opensearch-py 2.5.0 alike, each on its defaults
and given all three addresses. A takedown of one copy leaves three. A later try can also end in a 503,
which tells the caller that nothing was written.

## Options

| option | verdict |
| --- | --- |
| Keep 504, and tell users to turn retries off | A warning is no fix. |
| Derive the id from the source, so that a repeat is the same write | Two equal documents would become one, and a repeated put with an id could still land after a later one. |
| 500 | No stock client repeats it. Chosen. `error.type` tells it from an internal error. |

With 500 the same test stores at most one copy (`StockClientsTest`).

What no status can fix: these clients also send again after a lost connection. A caller who must
never get two copies gives each document an id.

## Our own client

It took every 503 for a refusal, but a proxy answers 503 after a reset. A header of our own would have been
simpler to test than the body, but the benchmark drives OpenSearch with this client, and its refusals
have the same body and no such header. A foreign 404 got the same treatment, since for a delete it
reads as an acknowledgement. A foreign 429 is still returned as it is: a proxy sends that before it forwards.
