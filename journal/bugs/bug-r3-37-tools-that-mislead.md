# An operator's tools misled

The checks of the operator's tools and of open leads found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Only one server's status named a log that was set aside. | Nobody passed that on. | It travels with the disks' faults. | `TestEveryServerNamesALogThatOneHasSetAside` |
| For 4 s, a stopped station was no obstacle to `level raise`. | It had no link, and was not yet silent. | A station is absent unless some server holds its link. | `TestStoppedStationIsAbsentOnceItsLinkIsGone` |
| The repeat of an unconfirmed change with `--if-version` exited with 1. | The conflict came first. | It waits for the servers, and names those that are away. The code stays `conflict`, for programs that act on it. | `TestRepeatWithAVersionTellsWhetherTheChangeIsConfirmed` |
| The catalog described a log that had lost. | Its cache went by the version's number. | It goes by the inventory too. | `TestCatalogFollowsAnotherInventoryOfTheSameVersion` |
| `sensor out` failed for the ids `.`, `..` and `/`. | No path can end in them. | The command sets their cell instead. Refusing such ids would not have helped a site that has one. | `TestEveryIDReachesTheServer` |
