# A restart paged for an alarm that was long over

**Found by** the check of a shift's alarms.

**How it showed.** An alarm ended, and Prometheus was set up over ten minutes later. The restart of one server then sent a critical page for it.

**Cause.** The log did not say how old an end was. A server that started took each for news, and the rules took that for a hold between two scrapes.

**Fix.** Once an end has been news for ten minutes, the leader marks it as old in the log. We did not log the time of the end: an outage must not use up those ten minutes, and wall clocks differ.

**Cost.** At most one small entry of the log every 10 s, while ends are ageing. An older release skips the mark, so the fix needs an upgraded leader but no level.

**Left.** A server whose own snapshot has the end unmarked gives it as news until it has caught up with the log. On a site with one old server, a new one that restarted also gave an old end as news, probably since the old one led and had no mark. That pages only if Prometheus never saw the end. With three new servers, seven restarts gave none.

**Test.** `TestAnOldEndInTheLogIsNoNewsToAServerThatStarts`.
