# A site in slices

## The problem

Each partition's node needs an inventory and a catalog of its own. Users must still see one inventory: one file, one version, one atomic edit, and the same mistakes for the same query.
With one flat inventory of a million sensors, changing one limit took 8 s, because every row was built again.

## The options

| option | verdict |
| --- | --- |
| Keep the flat inventory, and cut slices from it for the nodes | It needs the least code. But every server would hold each row twice, and an edit would still take time in proportion to the site. It was not built. |
| A Raft log for each partition | An edit that moves a sensor would need a transaction over two logs. It was not built. |
| Only slices, in the one log | Chosen. `inventory.Site` is a list of ordinary inventories, and an edit shares those that it leaves alone. |

The design called for a directory from stations to partitions. None was needed, since the slice that has a station says where it is. A second record could only have disagreed with the first.

## Resolving a query

The first plan was to resolve a query in each slice, and to forgive a slice for what it lacks. That gives other results than one inventory does.
`{town!="oslo"}` is a mistake if any sensor has `Oslo`, and a slice cannot know that. Two stored spellings of `Malmö` would each be taken for the other in the slice that lacks it.

So names and values are always looked up in the whole site, even by one slice's catalog. Only the search for sensors is done by slice. A slice that lacks a label has the empty value for it,
which is not the same as having no sensors: `{rare!="x"}` takes them all.

A seeded test resolves 6,000 random queries in a site that is whole, and in the same site cut at random. It compares the errors word for word, and the groups, members, weights and refusals.
It also has each slice resolve the query alone, as another server's node would. Every test of a file's guards now runs on a whole site and on a scattered one too.

## The digest

An export's stamp is the digest of its content, and reading an export compares the two. A hash of the slices' digests would therefore fail, because a file does not say where the site was cut.
The flat digest is one pass over every row, which an edit cannot afford. So a split site's digest is the sum of a hash for each station and each mark. A reader accepts either kind.

One case is worse than before. An export from a cluster that was not split is unknown to a new cluster that was restored from its backup and split at once. It is refused until it is applied with `--if-version`.

## Where to cut

Stations are put in the order of their names, with `rtu-9` before `rtu-10`. Within a tenth of the even share, the cut goes where most labels change, which is mostly the edge of a substation.
Sorting by labels was rejected without a trial: a label such as a vendor's name is as constant in a station as its region is, and would scatter every region.

The leader chooses the cuts, and the log holds the slices that result. So a later release can choose otherwise without two servers ever disagreeing.
A slice is split once it has twice the size, so that a site which hovers about a boundary is split only once. Partitions are never joined again.

A split is a version of the inventory, and so it needs an entry in the history of edits. Without one, the history would end there, and every export from before it would be refused.
