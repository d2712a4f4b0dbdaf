# An `_msearch` of many items is parsed on its socket's thread

Open, with no test. It is a form of `one-small-msearch-of-many-indices-stalls-other-searches-for-seconds`: items of one or two indices each are all parsed there.

Giving the items after the first 5 ms to workers was tried, and undone. `LargeResponseTest` then got a 200 for a late `_msearch`, where it expects a 429.
