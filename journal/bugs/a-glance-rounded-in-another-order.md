# A glance rounded in another order

The full search failed at seed 98: a glance gave three sensors' sum as -4.308533446485683, and one by one they came to -4.308533446485684.

A part that is read sensor by sensor keeps three sums: of what is proven, awaited and blocked. The bounds that were kept for later glances joined those three,
so their last bit depended on what one round had awaited. No reply was wrong, since a total allows for rounding in any order.

The witness could have allowed a last bit, but its demand for the same bits is what makes it simple and strict. So the read also joins its terms in the members' order,
as a quick read does, and a glance keeps that. It costs one join for each sensor of a slow read. The seed is in `TestSeedsThatOnceFailed`.
