# The console keeps its state in its address

## The problem

A model that used the console as a new user could not finish a researcher's or a lawyer's work. A hit opened nothing, a search ended at 20 hits,
a closed receipt was gone, a reload lost the search, 227 Tabs came before the first hit, and warnings outlived their outage. Under a proxy's path the page was blank.

Most had one cause. The search was whatever the box and a map of filters held at that moment, so nothing could name it, repeat it or go back to it.

## The design

The address is the only state. Every control changes it, and the one view that it names is drawn from it. So unsent words cannot be searched, and sharing, reloading and Back need no code of their own.
Once a second the view asks again for whatever came back incomplete.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where in the address | The query string, since people write `?q=` by hand and `?index=` was there | The fragment, which would keep words out of a proxy's log |
| Paging | `from`, up to 10,000 hits | `search_after` has no limit, but a shared address could not say "page 3" |
| Reading a document | A search by id, with the words as `should` and whole-field highlights | A `GET` marks nothing, and has the id in a path that proxies change. Marking in the browser would need the analyzers. |
| Listing receipts | The existing walk, sorted in the page, up to 50,000 | A route in order of time needs a second index of takedowns |
| Deadline | 3 s, then 8 s for what that left incomplete. The repeats of a rack pause keep the cluster's own. | The cluster's 250 ms first: see below |
| The key | Session storage | Memory alone loses it at each reload. Local storage leaves it on a shared machine. |
| A document's tab | Named by its id | A title would stay in the browser's history after a takedown |
| Code | Plain modules, with one `redraw` that keeps the focus | A framework would add a build step and a second toolchain to four views |

But for the deadline, the others were not built, and so have no numbers.

## What using it showed

A model drove Chromium over 11,300 real documents, behind nginx, at widths of 1,280 and 375 pixels.

| | before | after |
| --- | --- | --- |
| Tabs from the box to the first hit | 227 | 5 |
| Date buttons, with no words | One for each year, over 200 | 10 decades and "More" |
| Contrast of the green and yellow badges | 4.3 and 3.4 to 1 | 6.0 and 11.2 to 1 |
| Findings of axe-core on 14 screens | Not run | None |

These guesses were wrong:

- That a search could start with the cluster's 250 ms and be repeated. With three cold nodes on one busy core, 6 of 13 searches of the real text first showed a warning.
- That a short value is a fact for the table. Many of the Supreme Court's orders are under 200 characters, and their text stood among the dates. A line break now makes prose too.
- That the box should always get the focus. On a phone its keyboard would cover the hits of a shared search.
- That every keyword is a facet. A guessed mapping gives each title a keyword, and so a facet of ones.
- That a decade is ten years. Within "from 1975", a click on the 1970s would have found more than it had counted.
- That the page can list collections from `_mapping`. For a key that is limited to an alias, that names an index which the key may not use.

`ConsoleResearchTest` and `ConsoleFaultsTest` cover these paths.
