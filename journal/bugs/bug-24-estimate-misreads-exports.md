# `estimate` misread ordinary exports

Found by the check of a shift's work. None of these gave a warning.

- **Times with no seconds** gave 0.02 contacts a second, not 0.71. Most gaps were zero, which hid the warning about a coarse export. Those are now left out, and readings that share a time are counted and reported.
- **CET and then CEST** made 70 minutes of 10. Go takes a zone name that is not the machine's for UTC. Two names are now refused unless both are known.
  Times with no zone at all skip or repeat an hour just so, and both now get a warning.
- **OPC Classic's quality 0** counted as good, as in OPC UA. It is now bad in a file that has a 192.
- **A zero-width space in a tag** made it a stranger. Cells are now tidied as an inventory's are.

Tests: `TestEveryFormOfAnExportReadsAlike`, `TestAnExportThatCouldBeMisreadIsRefused` and `TestTimesThatHideReadingsAreNoticed`.

Cost: 8 bytes more for each reading of quality 0, while the file is read. A table of zone names was left out, since CST or IST has several meanings.
