# Stores that ignore conditions

## The problem

Only `If-None-Match` and `If-Match` kept two commands from writing one `backup.json` or one list. Simple mocks, older stores and some gateways answer 200 and ignore them. Both commands then succeeded, and the later write stood. A lone command works on such a store, so refusing it would break its users.

## The design

`ExclusiveCommit` first tries the commit's own kind of request and condition on an object beside the real one. If the store refuses that, all is as before. Otherwise:

1. The command puts a *claim*, under a name that no other has, and lists the claims.
2. If there is one to other content, it withdraws, and looks again a few times. Of two rivals at least one sees the other.
3. It checks that the object is unchanged, writes it, and removes its claim.

A command may die or stall while it holds a claim, and its write may still be on its way. Nothing can tell which.

| object | what the next command does |
| --- | --- |
| `backup.json` | The claim has the manifest. `--resume` claims and writes that same one, so a late write changes nothing. The stalled command finds that it was overtaken, and fails. |
| A list | It is refused for 15 minutes by the store's clock, after which a store rejects the old request's signature. A command that wakes later finds its claim gone, and exports again. A claim whose write has landed holds nobody up. |

## Options

These were weighed by reading.

| not chosen | why |
| --- | --- |
| To refuse a store that fails the trial | Lone commands work there today. |
| To read the object back after writing it | The first command has long reported success when the second's write lands. |
| To commit by an upload in parts, and abort the rivals' | It fences even a late write, but simple stores have no such uploads, or cannot list them. |
| Claims on every store | A key that may not delete would leave one behind for each list, and a dead command would hold up others for nothing. |
| Numbered copies of a list, of which readers take the last | It needs no waiting. But the object that users download, and that 0.6 reads, would no longer be the list. |

## What cannot be done

With reads and writes alone, no command can stop another's write that has already left. So on such a store a list can still go back to an earlier whole one, until the next export, if something holds a write for over 15 minutes, the store does not check its age, and its command is dead. The same holds for a try that timed out after two minutes, and lands after its retry and a further command's write. A backup has neither gap.

A key that may write nothing beside the object, or may not list, is left with the conditions alone.
