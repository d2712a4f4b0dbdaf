# Setting up went wrong in silence

Cases: `plan-again-changes-the-controllers`, `plan-takes-two-racks`, `certificate-drops-a-second-name`, `restore-forgets-that-partial-answers-are-refused`, `empty-reason-beats-the-option` and `exported-list-is-open-to-all-users`. Found by a tester, a model.

Each command exited with 0 and left something other than what was meant.

| how it showed | cause | fix |
| --- | --- | --- |
| Two more racks in the list made five controllers of three, and a node that restarted exited. | `plan` never read its own folder. | `EarlierPlan` keeps the controllers. A forgotten `--shards`, `--mapping` or another `--data` is the same fault, and is refused before anything is written. Other changes are named. |
| Two racks were accepted. | Only the manual asked for three. | Refused, and so is a rack with most of the controllers. A warning was the other option, but the cluster would still lose writes with one rack. |
| `server location` became a node. | Only `host rack` was known as a heading. | A first line is refused if it has its rack to itself, and a usual word for a column or two plain words above numbered hosts. A heading in another language above hosts without digits still passes. We refuse and do not skip, since a wrong guess would drop a machine. |
| A second `--node n1=` replaced the first, and a URL became a name. | The option was a map, and any text made a name. | Names add up, also across runs, since `plan` issues every certificate again. `--key` had the same map. |
| A restored cluster gave partial answers again. | The backup lacked the cluster's settings. | It holds them all, whatever their names, and they go in before the first document. |
| A receipt had the reason `""`. | Only null counted as no reason. | So does blank text. |
| An exported list had mode 644. | The launcher's umask named the commands that write secrets. | It names those that do not, so a new command is closed by default. |

**Tests.** `PlanCommandTest`, `IdListTest`, `RewrittenFilesTest` and `TakedownsInRestoreTest`.
