# Receipts are signed when they are read

## The problem

An exported list was edited and restored, and the cluster then served its false date and name. Nobody outside could check a receipt either.

## When to sign

| option | cost | why, or why not |
| --- | --- | --- |
| At the takedown, stored in the receipt | A signature and about 100 bytes for ever, on each | It cannot cover `erased`, which comes later and is what a court asks about. Of two overlapping takedowns both would be signed, and one kept. |
| Each line of a list | 850 µs a signature with the JDK, or nearly five hours for 20 million | Too slow for an export that should run often. |
| At a lookup, and once for a list | Nothing for a takedown, and one SHA-256 for a listed receipt | Chosen. |

A list is read in pages, from any coordinator, and none keeps state. So the client carries the running digest from page to page, under a MAC that
also covers the next cursor. It cannot skip a page, and the last coordinator signs what the cluster listed and not what the client says that it got.

## Which key

The nodes' TLS keys were the first thought, since `ca.pem` is public already. But a cluster without credentials would then sign nothing, and a receipt would
depend on a certificate that expires. The controllers keep one Ed25519 key instead. A coordinator makes it, because the controllers' core has only seeded randomness.

## What a restore trusts

A forger can sign a list anew, or strip its signature and pass it off as an earlier release's. Both fail because a backup names its cluster's public key.

A new cluster that signed whatever it restored would launder a forgery. So a restored receipt is stored as unsigned unless its list was verified, and stays so through later
lists. One that was verified still says `restored`, since the cluster has only an administrator's word for the check.

## Details of the behaviour

A cluster that is upgraded from a release without signatures signs all the receipts that it held then.
