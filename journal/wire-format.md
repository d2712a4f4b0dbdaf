# One derived codec for every message and record

## The problem

Five protocols and several stored records need a compact binary form. Each is a sealed interface over
records that validate themselves, and each must refuse bad bytes without a large allocation or a deep
recursion.

## Options

None of the losers was built, so this was decided on their properties and not on measurements.

| option | against it |
| --- | --- |
| A writer and a reader by hand for each message | Every field is named three times, and the three can disagree. Each reader needs its own bounds checks. |
| Protocol Buffers | Its generated classes are not sealed records, so every message needs a second type and a conversion each way. |
| Jackson with CBOR or Smile | Field names or back references travel with each hit. Sealed cases need annotations in the cores. |
| Kryo, Fory | They take array lengths on trust unless configured otherwise, and their formats belong to their releases, which is a poor fit for a log. |
| Derive a codec from the record declarations | Reflection on the hot path, and a format that changes silently when a record does. |

The last won: about 400 lines, with every check in one reader. A count is refused if it exceeds the
bytes that remain, nesting stops at 200, and decoding ends in the record's own constructor. In
`CodecTest`, 50,000 damaged messages each decode or throw `MalformedException`.

## What it costs

A record's declaration is its format. Tags come from a hash of the case's name, so adding a case moves
no other, but renaming one or reordering components does change the bytes. `FormatsTest` pins a
description of every stored and sent type, so such a change fails the build until the format's version
is raised.

## Reflection against composed method handles

A profile at 14,500 queries a second put about a tenth of its samples in the codecs. Commit `f53b26b`
replaced the reflective calls with one composed method handle for each record and direction. Thread CPU
on a busy machine, for a 2.1 kB message of one task and 20 hits, over two runs each:

| | write, µs | read, µs | deriving the search codecs at start, ms |
| --- | --- | --- | --- |
| reflection | 5.5 to 5.9 | 4.2 to 4.8 | 77 to 87 |
| composed handles | 2.7 to 4.2 | 2.2 to 3.5 | 196 |

A query sends about two such messages and costs 1,400 µs in all, so the saving is about 0.5%
(calculated). Every restart and every command would pay more, for harder code. Reflection stayed. The
wrong guess was to believe the profile's tenth: timed alone, the codecs are nearer 1.5%. Cache misses on
the hits themselves may be the rest, and no codec would remove those.

The loop that gave these timings was a scratch program, and is not in the repository.
