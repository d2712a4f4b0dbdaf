# Lists of ids to take down

b975c48 took down whatever a line said, after refusing the whole file for a few known stray
characters. `id,reason` and curly quotes were not among them, so the document stayed up and the exit
code was 0. A heading was taken down for good.

| option | verdict |
| --- | --- |
| Refuse more patterns | Ids with commas exist, the list never ends, and one odd line holds up every urgent takedown in the file. |
| Repair the line: trim it, unquote it, take the first column | `a,b` and `a` can both exist, and a takedown cannot be undone. |
| Look each id up, take down those that exist, list the rest and exit with 1 | Catches every misspelling, known or not. Chosen. |

The patterns remain for two lesser jobs: they say why a line was probably not found, and they keep
`--include-absent` from taking a stray line for an id. The lookup costs a read for each id, and another for
one that is not found. A shard that cannot be read holds up only its own ids.

## Details of the behaviour

`takedown --file` holds the file in memory, so one of many millions must be split. A line's own reason overrides `--reason`. The command gives up after 60 s without progress. `--include-absent` skips a line that looks like a mistake, such as a heading, unless it is given as an object. During a restore an `admin` key keeps exported receipts, unsigned.

An export may have later takedowns than its `as_of`, or ones that got a 500. It fails while a restore has yet to bring the earlier takedowns. It needs disk for three times the list, beside `--out` or else in `java.io.tmpdir`.
