# Searches that met a read error crashed the JVM

Case: `searches-that-meet-a-read-error-crash-every-jvm`, by the core tester, a model.

**How it showed.** While 5% of the reads of segments failed, two of three nodes aborted within a minute, in `Assembler::locate_operand` or with `SIGBUS` in vector code. No answer was wrong.

**Cause.** For a mapped page that is not delivered, HotSpot skips the instruction and throws an `InternalError` later. A small program with a truncated file showed three ways in which that fails in C2's code:

| load | what happens |
| --- | --- |
| An `int` that is widened to a `long` | The two become one instruction, which the signal handler cannot decode. The first guess, that it failed on AVX-512, was wrong. |
| A vector, in a method with no scalar load from a segment | The method is not marked as one that may fault. |
| A byte that indexes a table of 256 | The skipped load leaves any bits in the register, and the bounds check has been left out: `SIGSEGV`. No node had shown this one. |

**Fix.** All loads go through `MappedLoads`. It gives each scalar to a compiler blackhole, so that it is loaded by a plain move and masked in a register, and puts a scalar load beside each vector load.

**Limits.** This rests on how HotSpot compiles, and was checked on JDK 25.0.3 on x86-64 with AVX-512 only. The test runs on whatever JDK builds the project.

**Cost.** Not measured. A load is no longer folded into its use, and C2 cannot vectorize a loop of scalar loads from a segment by itself.

**Test.** `UndeliveredPageTest`.

**Since then** [no file is mapped](../owned-memory.md), which has replaced this fix.
