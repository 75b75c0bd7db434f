# An idle server said that it was overloaded

**Who found it.** The search of feeding, once it demanded a reply to every query. About one query in 2,000 under its faults had none from the engine.

**How it showed.** The desk refused in time and truly, but as `overloaded`, with version 0 and no explanation. The server was idle, and its field was paused.

**The cause.** A lone server's round leaves no fallback until the field has checked its clock. A suspected stop or an edit can end the round before then.
A query that then ran out of time was left to its fallback because it had had a round, and there was none.

**The fix.** Such a query is refused like any other whose check never came: `too_slow`, at the limits, with its explanation.

**Wrong guesses.** The first fix took every query with no fallback. That would have blamed the field for aged queries that an overloaded planner never reached.
The second took only a stop, and 200 new seeds showed the edit. The third took only fresh rounds, and they showed an aged one.

**Tests.** Seed 8 of `TestFedSensorsStayTrueWhateverFeedersAndStationsDo` has the stop. The seeds of the edit and of the age are named in the search's `onceFailed`.
