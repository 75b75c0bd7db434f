# An old export retired a sensor that had just been put back in service

**Found by** a later check of the operator's tools.

**How it showed.** An editor exported while a sensor was out of service, and deleted its row. An operator put it back meanwhile. The apply gave no conflict, and a sum fell from 30 to 20.

**Cause.** A retirement passed any unseen edit of the mark alone. That was meant for "taken out", but "put back" is recorded alike.

**Fix.** It passes only if the sensor is out of service now.

**Test.** `TestOldExportUndoesNoReturnToService`.
