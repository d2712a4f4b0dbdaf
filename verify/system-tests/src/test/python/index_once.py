"""Indexes one document without an id, on the client's defaults, and prints the last status."""

import sys

from opensearchpy import OpenSearch, TransportError

source, *nodes = sys.argv[1:]
try:
    OpenSearch(nodes).index(index="archive", body={"source": source})
    print(201)
except TransportError as error:
    print(error.status_code)
