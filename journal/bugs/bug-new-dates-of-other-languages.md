# A spreadsheet rewrote text that is a date in its own language

**Found by** the check of the operator's tools, as what was left of [the guard of words](bug-new-export-through-a-spreadsheet.md).

**How it showed.** LibreOffice, opening an export as Italian, saved the label `gen-1` as `01/01/2001`, and the apply relabelled the sensor. Of eleven languages tried, ten rewrote something, such as `maj-4` as `5/4/27` and `vero` as `TRUE`.

**Cause.** Exports guard the words of five languages. Months such as `gen` and `set` begin too many ids to guard.

**Wrong guess.** We first left it, because the result is also what someone could type. But that makes it ambiguous, and an ambiguous file is owed a message.

**Fix.** `respelled.go` needs no list of months. A stamped row is refused if stored text with a word has become a date that keeps one of its numbers, or if one word has become a truth value.
An id that became a whole date cannot be traced, so it is refused unless the site has such ids already. The first draft refused every such new id, which would have stopped a site that numbers its poles `17-4-12`.

**Test.** `TestTextThatBecameADateOrTruthValueIsRefused` and `TestIDThatBecameADateOrTruthValueIsRefused`.

**Cost.** A meant edit of that form, such as `bay-1` to `bay-01` or `yes` to `TRUE`, needs `as_is`.

**Not tried.** Excel. The forms `gen-01` and `VERO` are what we expect of it.
