# A reply with no id voided `sampled_after`

**Found by** the check of leads, as `lost-reply-voids-sampled-after`. A script passed on the `id` of a `no_server` refusal, and a load of 90 was answered as 10.

**Cause.** That refusal had no id, and nor has an interim one. An empty `sampled_after` asks for nothing.

**Fix.** Both clients give such replies the id `now`. That is later than the reply, so it is always safe.
Raising an error for an empty value would have broken scripts that begin with `since = None`, as the example does.

**Test.** The last row of `clients/situations.json`, which both clients fail on 8a76d5be.
