# Safe defaults

Every warning and safety option in the docs was read again, asking whether it excused a wrong result, loss or leak. These did.

## An apply that undoes an edit

Two people export, both edit, both apply. The second file still holds the old value of the first person's cell, and put it back without a word.
`--if-version` was the only guard, and the docs took its number from a dry run, which gives the present version and not the export's.

Only the last option was built. The others fail a case that can be worked out on paper.

| option | what it gets wrong |
| --- | --- |
| Require `--if-version` | Breaks every script, and people would pass the present version. |
| The command remembers what it exported | It never learns the name in `export > file`, and HTTP callers get nothing. |
| A version in the export, refused if the inventory has moved on | Refuses after any mark, and the second draft of one's own file. Versions start again after a restore. A file that was never exported has none. |
| A history alone, refusing a return to an earlier value | Cannot tell an old export from adding a sensor and then retiring it on purpose. Misses two edits of one cell. |
| Merge three ways | Needs the old values, and leaves an inventory that matches nobody's file. |
| A stamp in exports, and a history of which cells changed | Chosen. |

The stamp is a digest of the content, so it holds across a restore and two exports of one inventory are equal. It is in a heading:
a title line would break programs that expect the header first, and cells would be lost or copied with their rows.

A file with no stamp continues the last such file of the same token. A stamped file gets no such credit, because two people with one token and one export
look just like one person with two drafts. The price is a needless refusal when one person changes the same cell twice without exporting again.

The history is an added field of the log's entries and snapshots. An older server skips it, and only a leader reads it, before proposing.
So the inventory and the tokens come out the same on every server, and the format is still 1.

## A restore that revives a token

A cluster that had had tokens already kept its own. An empty one took the backup's, and the docs said to revoke them again, by when they had worked.
Nothing that survives the loss of every disk knows of a revocation: stations hold no tokens, and `token revoke` does not touch the credentials folder.
So a restore brings back only the tokens that it is told to trust. The price is that clients stay locked out until someone names them.
Refusing the whole restore until then would also have kept the inventory from the first administrator.

## The others

| the docs said | the fault | now |
| --- | --- | --- |
| A station that restarts takes an `ns=` index as it then is | It read another variable as a good value | The index's meaning is kept on disk. Refusing `ns=` would have broken most sources |
| A process keeps what it had if a file is damaged | It then ignored every revocation, in any file | Each file is taken apart from the others, and the list only grows |
| A server with a damaged disk starts empty | With no other server, it read `--inventory` again and answered a sum over three of four sensors | It stays unready until a restore or an apply |
| Revoking ends a token | Only the first server checked it, before a body that may take minutes | It checks again after the body, and the leader checks the very state that it changes |
| Clients follow `ca.pem` | The Python client took an older or half-copied file as it was, and sent its token to a revoked server | It ignores a shorter list from the same authority |

## Warnings that stand

| warning | why |
| --- | --- |
| Declared limits and rates must hold; a wrong register or scale can give a plausible number | Nothing else knows the truth. A reading outside the limits is already unknown. |
| `17` and `017`, or `North` and `north`, are different label values | A site may mean both, and `GET /v1/catalog` lists them. |
| A file that lacks a sensor retires it; a restore undoes later edits | That is what they are for, and both list what they changed. |
| A machine accepts old credentials until it has its copy; other programs ignore the revocation list | The authority is offline by design. |
| An older `admin-token.sha256` brings its token back | The file does not say how old it is. Refusing earlier hashes would, after one wrong copy, refuse the right one. |
| An empty disk with `--inventory` starts a new cluster | That is what the flag is for. The steps for recovery leave it out. |
| An unconfirmed change can be lost | Its command says so and exits with status 3. |
| `--allow-stale`, `security=none`, `skip_out_of_service`, `http://` and `--token` | None is a default. |
