# One protocol for folders and buckets

## The problem

A folder's shards were written in place under a lock, and a bucket's under the name of their attempt. Testers, all models, found a hole in each: a late command rewrote a sealed folder, and replaced a sealed bucket's mapping. Gathered files were never synced, any 200 counted as an upload, and the manifest had no checksum.

## The design

1. An attempt writes files that no other has, and then a note.
2. The seal lists the place, forces every file that the manifest names, and adds `backup.json` if there is none.
3. Only then is `mapping.json` written, from the manifest. If the command dies in between, `--resume` writes it.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Names in a folder | The first attempt takes the plain names by an exclusive creation, and any other has a tag | A tag for every attempt would rename the files of each plain backup, and gain nothing. |
| The exclusive seal in a folder | A lock, and a look under it | A hard link needs no lock, but FAT and many network file systems have none. |
| `mapping.json` | After the manifest | Before it, with `If-Match`: a rival can still read the tag before the seal, and write after it. |
| A confirmed upload | Its ETag is the MD5, or the store says that it encrypts, or a `HEAD` shows the writer's mark | Any ETag: a gateway's static page has one too. A `HEAD` after every upload, which was written first, fails a key that may only write. |
| An old part | Refused without `--resume` | Reading it again would leave the last backup's text in the folder. |
| A field that was filled during the backup | The restore marks it late when a document does not fit | Recording it in the manifest mends no earlier backup, and must call every field late that a put added meanwhile. |

That left two gaps, which were closed later: [a part that is a night old](bugs/a-backup-in-parts-gathers-a-shard-of-an-earlier-backup.md), and [a store that ignores conditions](stores-that-ignore-conditions.md).

One more listing in `--resume` shifted the faults of `BucketsTest`, whose seed then cut a listing's answer short. The library does not retry that, so `ObjectStore` now does.
