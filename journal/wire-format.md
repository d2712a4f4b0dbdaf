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
