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

A record's declaration is its format. Tags first came from a hash of the case's name, so a rename
changed the bytes, and no record could gain a component. `FormatsTest` pins a description of every
stored and sent type, so that an innocent edit fails the build.

## Letting records grow

Rolling upgrades need fields that an older reader skips, and all that b975c48 stored had to stay
readable. Only the winner was built, so the others are judged on their properties.

| option | against it |
| --- | --- |
| Protocol Buffers, or Protostuff over the same records | A tag for each field and a length for each nested record: a hit's seven fields would take at least eight bytes more. The old codec would stay as well, to read old data, with a migration for each format. |
| A count of optional fields after each record | One byte for each record, and every stored format needs a new version and a flag for reading the old one. |
| Such a count only on records that opt in | Whoever needs to extend a record a year later finds that it did not opt in. |
| Announce an optional field by bytes that no value can start with | It is our own trick, in about 50 lines. |

The last won. Every value starts with a varint, and the writer never pads one, so `80 00` (zero,
written long) is free. It is followed by the record's depth, the field's tag and a length. A field
with its empty value is left out, so each old encoding is a valid new one, and a message that has
no optional field costs no byte and one look ahead for each record. A field that is present costs five
bytes or more, so it is no place for what every hit carries.

The depth is needed because a record and its last component end at the same byte. It is not enough
for a record that takes no bytes at all, so such a record is refused unless a tag precedes it.

The controllers' commands keep their hashes as explicit tags. Cases that are only sent got small
numbers, which take one byte where the hashes took two.

b975c48 would read `80 00` as a zero and take the rest for damage, and a controller sets a damaged
log aside. So the owner file's version went up, and that release now stops before it opens anything.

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

## Generated classes

Two things changed that verdict. A leaf of a wide cluster has 30 µs for a whole query, and a profile of
a node after 40 s of load showed 9% of its work (the compiler aside) in the codecs. Reflection calls a method handle
that is no constant, so it cannot be inlined, and the JVM spins a class for each busy accessor.

`926acf2` generates one small class for each record with the JDK's class-file API. It only calls accessors, the
constructor and the components' codecs, so every rule stays in Java source and no byte changed. Thread CPU in µs on a busy machine,
two alternating runs, for a task of 1 to 5 words over two fields and for 20 hits with titles:

| | task, write | task, read | hits, write | hits, read | deriving at start, ms |
| --- | --- | --- | --- | --- | --- |
| reflection, the first 2,000 | 22, 20 | 46, 44 | 12, 13 | 26, 28 | 114, 78 |
| generated, the first 2,000 | 8.0, 8.2 | 13, 12 | 12, 13 | 17, 14 | 135, 143 |
| reflection, compiled | 2.0, 1.8 | 1.7, 1.7 | 3.8, 3.3 | 2.4, 2.9 | |
| generated, compiled | 0.8, 1.0 | 1.1, 1.0 | 1.9, 1.9 | 1.4, 1.5 | |

The same commit shares codecs between the types that contain them and stops building empty maps, and those were not timed apart.
The compiled gain is only 1 to 2 µs a message. The larger one is in a node's first seconds.
An annotation processor would cost nothing at start, but needs a module of its own and cannot reach private records. It was not built.

The loops that gave these timings were scratch programs, and are not in the repository.
