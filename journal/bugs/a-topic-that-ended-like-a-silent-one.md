# A topic that ended like a silent one was never read

**Who found it.** The check of the connectors.

**How it showed.** A broker's sources were `meter1/load` and `submeter1/load`. While the first was silent, the second was never read.

**The cause.** Some brokers leave a mount point before each topic, so the second could have been the first. Only a message on another topic ended that doubt.

**The fix.** A second connection asks for the doubted topic alone. If its message comes under that very name, the broker has no mount point. No fact could have lifted the rule, since `own_broker` allows mount points.

**What it costs.** One more connection until that message comes, and one lost message. Behind a mount point it is tried once a minute.

**The test.** `TestTopicThatEndsLikeASilentOneIsReadUnlessItIsThatOneBehindAMountPoint`.
