# Moving the tree, and dropping older peers

**Problem.** `internal/` had 40 folders side by side, and the journal 500 files. Three series of trial patches were waiting, all against the old paths.

**The move.** One script ran `git mv` and rewrote the paths: 1,452 files, and 2,744 lines. The planted bugs and the stand-in for a later release name files by paths from `internal/`, so those needed rules of their own.
The patches were not rebased, since rename detection does not rewrite the imports that a patch adds. Each was applied to d92c87f0, and the same script was run on that tree. That gave the moved series with no conflict.

**What was deleted.** `Heard.Telling` and `Heard.Warning` disguised a log for servers from before d92c87f0. The hidden `--trust-tokens` only said that it was gone. So went 22 superseded recordings of links.

**What stayed, against the plan.** d92c87f0 still sends warnings and compares `Respelt`, so `IsWarning` and `Respelt` stay until level 1 is dropped. The small recordings stay too, since some stand for things that are stored.

## A new site's level

Level 2 is the first that was ever added, so nothing said where a new site starts.

| option | result |
| --- | --- |
| At level 1, until an operator raises it. | Not built. A new site would have no audit trail of its first changes, and every tutorial would need the raise. |
| Ask each server for its levels at the first change. | Not built. A server that has no inventory yet may not answer, so the level would depend on timing. |
| The first change sets the highest level, unless an older program has greeted this server. | Chosen. A restore keeps to its backup's level, since a rebuilt site's field may not have been upgraded. |

An older field process that first connects after that change is turned away, with a message that says to upgrade it.
