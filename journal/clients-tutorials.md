# The clients' own tutorials, run unchanged

Our tests of the clients were written for this server, and so avoided what it lacks. A script therefore cut the code out of the published tutorials, as of November and December 2026, changed only the address and the credentials, and ran it against three nodes and against OpenSearch 3.9.

| tutorial | client | what failed | now |
| --- | --- | --- | --- |
| Python: the user guide, and the site's two pages | 2.5.0, whose own DSL stood in for `opensearch_dsl` | Nothing | |
| npm: the user guide and the site's page | 3.10.0 | A secure local cluster's certificates lacked `localhost`. Three calls on points in time were refused. | Both run. |
| Java: the site's page | 3.10.0 | The same certificates | It runs. |
| Java: the user guide | 3.10.0, which takes two of its quoted numbers only without quotes | One of its three ways to create an index has a `flat_object`. | Still refused. |
| The example of `FacetedSearch`, and `scan` | 2.5.0 | A facet of `_type`, and the analyzer `snowball` in the documents' mapping | The same answers |
| `elasticdump`: analyzers, settings, mapping and data | 6.131.1 | That mapping | It runs. |
| Searchkit's first page, in Chromium, on its 10,000 products | 4.16.0 | The browser withheld every answer. | It runs once its origin is allowed, as with OpenSearch. Its index must be created before the bulk. |

The tutorials print other values of `_version`, which here does not count an id's writes.
Three cold nodes on one busy core missed the default deadline for their first searches, and a write's during a load.

## Pages of other sites

Our test of Searchkit ran it in Node, so we had wrongly taken its page to work.

| option | verdict |
| --- | --- |
| A proxy in front | It works, but is not the tutorial. |
| Netty's `CorsHandler` | Not tried. Its origins are fixed when a connection opens. |
| An option of each node, as in OpenSearch | It needs a restart of all. |
| **A setting of the cluster, for reads alone** | Chosen. A request with no `Origin` pays one look at its headers. |

## Listing points in time

The cluster keeps none, so the list is empty. Its use is to find what holds memory. A real list would need a replicated write for each opening.
