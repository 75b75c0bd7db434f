# A one-way cut unseated a healthy server

Found by the check of clients' records. Server C stopped hearing B, while B still heard C. From 5 s on B, which had no fault, refused everything with `no_quorum`,
and losing C then stopped the cluster.

Once C had not heard B for 5 s, it trimmed its stream as soon as the third server held it. B got those entries a round trip later, through the third, but
saw C's trimming at once. So it started over, and chose to copy from C, which could not hear it.

A server now keeps entries for the full 5 s while any listed server is unheard, and takes as a source, or as proof of being behind, only a peer that has
lately answered it. The second alone is not enough: B would start over at the moment that the cut healed.
`TestServerThatIsDeafToAnotherDoesNotUnseatIt` and `TestServerCopiesOnlyFromOneThatHearsIt` show them. While a server is down, the others hold 5 s of batches in memory.
