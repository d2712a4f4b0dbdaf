# Erasure starves on full cores

Open. `taskset -c 0,1 bin/test promises-with-relays` shows it: four nodes fill two cores, and health says for minutes that erasure is overdue.

Flushes, merges and commits run at niceness 10, and the loops at -5. In three minutes each waiting thread of upkeep ran for 0.15 to 0.55 s, and waited for a core for 34 to 151 s. No answer is wrong, but `erase-within-seconds` is missed for as long as the cores stay full.

| trial, one run each | outcome |
| --- | --- |
| As it is | Failed: never green in the first four minutes |
| Upkeep raised to -5 by hand, after over two minutes of yellow | Green 45 s later, and the run passed |
| Each thread of upkeep raised until it has a tenth of a core | Green at once at first. The run passed, but its healing took 230 of the 240 s allowed. |
