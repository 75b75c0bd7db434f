# Stored sources that proved too little were still read

**Who found it.** The check of the known issues.

**How it showed.** A site with credentials refused a new source that lacked its fact, but went on guessing about one that an earlier release or a backup had stored. And on a trial, an OPC UA source with `ns=1` read 10 for 400 once its server had a new name and address, and had swapped its namespaces.

**The causes.** Only edits were checked. What an index meant was remembered for a server's name or address, and not for the sensor.

**The fix.** A field process that has credentials leaves such a source unread, and logs what it needs. Stations apply this, so that no one step of an upgrade blinds a site. At level 1 the facts come half a second after the list. The source takes no sample meanwhile, so that it need not then wait for its next period. A server of an earlier release tells no facts at level 1, so beside one the station reads on as it did.

Each OPC UA sensor is also pinned to the file that has the meaning of its index, and is refused if its next server disagrees.

**What it costs.** Facts must be stated before a station is upgraded. A server that is replaced by one with another URI needs `nsu=`, or the deletion of the file that the message names.

**The tests.** `TestSourceThatLacksItsFactIsNotReadOnASiteWithCredentials`, `TestNamespaceKeepsItsMeaningForASensorWhoseServerIsReplaced` and known/mended/bare-namespace-index-reads-another-variable.case.
