# A second site that is put back to older disks marks the real cluster as a copy

**Open, with no test in the project. Found by** a tester, a model, who attacked [the telling of clones](../clones.md), which caused it. The case has this file's name, and ran once.

**How it showed.** The second site was put back by 20 s, while the first never stopped. The first site's `receipts --out` then exited with 1, saying that the file was another copy's list. That lasted after `standby remove --unreachable` and a new standby.

**Cause.** `Offsite.mark` marks the whole cluster when any standby is suspended, and `DropStandby` makes the mark permanent.

**Untried.** A count in the baton would tell a standby that is only behind from one that a rival has used.
