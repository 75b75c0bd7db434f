# The package's manual had dead links

**Found by** a reader who compared the manual with the product.

**How it showed.** The package held only the pages of `docs/`. So a site that had installed it could not open the changelog, which has the upgrade steps.

**Fix.** It holds the manual and all that this links, laid out as in the source. The pages move to `/usr/share/doc/bracket/docs`.

**Test.** `TestDebianPackage` follows every link, from the unit's `Documentation=` on.
