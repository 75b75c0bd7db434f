# Classes made from `\w` took the wrong sensors

**Found by** the second check of the clients.

**How it showed.** Over the sites Nord, Süd and Øst, `site=~"[^\W_]+"` summed one of three. `\w[A-Za-z0-9_]+` took Süd.

**Cause.** To make `\w` know every script, the matcher guessed from four characters whether a compiled class had come from it.

**Fix.** `\w` and `\W` are rewritten as Unicode classes before the pattern is parsed. The same check's lead was right too: `\x2d` in a class made a range, and is now a hyphen.

**Tests.** `TestWordClassesKnowEveryScriptWhereverTheyStand` and `TestEveryCharacterIsOfAWordOrNot`.

**Cost.** Each takes 0.1 to 0.35 ms to parse, which cannot be interrupted, so a pattern may have 256. With no limit, one of 1,900 took 0.7 s.

**Tried on paper.** A marker character in the class would parse at once, but cannot say what `[^\Wü]` means.
