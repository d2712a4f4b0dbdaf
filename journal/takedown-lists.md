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
