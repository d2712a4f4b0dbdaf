# Backups in a bucket

## The problem

A backup of the archive is 1.3 TB, and had to fit a folder of the machine that ran the command. The list of takedowns had to be copied off that machine by hand.

## The design

`BackupFolder` keeps the format, and has a `BackupStore` below it: `FolderStore`, or the command's `BucketStore`. Nodes never load the S3 library.

A folder has locks, and a bucket has none. A command that was paused in the middle of a shard could wake after a `--resume` had completed the backup, and replace an object that the manifest names. So in a bucket each attempt writes objects under a random tag, and the manifest, which names the tags, is written with `If-None-Match: *`. Whoever wrote it then removes the notes, the losing attempts and the open uploads. That is format 5. Folders still get format 4, and either can be copied to the other kind of place.

A list is replaced with `If-Match` on the object that was compared with it, in place of the lock file.

## What the library does, and what we add

The library is the AWS SDK for Java 2.59, with its blocking Apache client.

| its default | why that will not do | here |
| --- | --- | --- |
| 3 attempts, and a token bucket that stops retries when many fail | A backup takes hours, and has up to 128 readers. | 12 attempts over about a minute, and no bucket. The first request gets 3, so a wrong address fails at once. |
| A streamed body is not retried. | A restore holds a stream open for as long as the cluster takes. | `ObjectReader` goes on by a range, if the tag and length fit. |
| A retry whose first try succeeded gets 412, or `NoSuchUpload`. | A whole backup would be reported as failed. | Each object has its writer's mark, which a failed commit looks for. |
| Checksums in trailers | Not every store takes them. | `Content-MD5` on each upload, and a retry on `BadDigest` |
| 50 connections | A restore of a chain has 33 streams for each shard, and would wait for itself. | 4,288 |
| Credentials, region and mode may come from a metadata address. | A mistyped profile would use the machine's role, and a test would reach outside. | The environment and the profile only. `credential_process` serves for roles. |
| With no endpoint, Amazon's | An archive must go nowhere that nobody named. | It is required. |
| Its streaming upload is in the asynchronous client. | That brings a second Netty, and cannot put a condition on a commit that follows a check. | `ObjectWriter`, with two parts in memory |

## A second read is checked too

A restore verifies every object, and reads it again to write it. From a disk that is the same bytes. Over a network the second read could be damaged, and its checksum would fail only after its documents were written. Verifying as it goes needs checksums in the format, so the first read keeps a CRC of each 256 KB in the heap instead.

## Limits

- A restore downloads the backup two to five times: to verify it, for its takedowns, for a dynamic mapping's fields, and to write it. An increment reads its whole chain once.
- The ids of takedowns are still sorted in `java.io.tmpdir`, and a restore keeps its checked copy of the list there.
- Only SeaweedFS has been tried. A store that ignores the conditions has [another guard](stores-that-ignore-conditions.md).

## Figures

255 MB of real text, with the cluster, SeaweedFS and the command on four shared cores, by turns. Four backups took 18.2, 9.6, 6.6 and 22.4 s to a folder, and 19.9, 8.5, 11.8 and 37.8 s to the bucket. Two restores took 50.9 and 43.3 s from the folder, and 56.0 and 47.0 s from the bucket. The machine was busy, so the backups' ratio, 56 to 113%, shows little. The bucket costs the command 1 to 5 s more of CPU.

Later runs had 456 MB of real text, which is 159 MB in a backup, on four cores by turns.

| seconds | folder | bucket | the bucket's speed |
| --- | --- | --- | --- |
| A backup | 21.3, 12.1, 12.2 | 22.2, 14.5, 15.2 | 96, 83 and 80% |
| A restore | 32.9, 29.5 | 32.9, 29.7 | 100 and 99% |

Since then the next shard is read while the last is committed (`ReadingTurns`). Its gain has not been measured.

## Details of the behaviour

A request is retried for about a minute. Each shard that is written at once takes up to 32 MB of heap. A completed backup removes what interrupted commands left below its path.
