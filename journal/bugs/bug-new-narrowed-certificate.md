# Taking one station off a certificate silenced the others

**Found by** the check of the operator's tools.

**How it showed.** A running field process had stations `a` and `b`, and its certificate was issued again for `a` alone. None of 12 questions about `a` was then answered.

**Cause.** The process reread its certificate, and settled its stations only at the start. It went on speaking for `b`, so the servers closed each link that it made.

**Fix.** When its certificate drops a station, the process starts its links and devices again without that one, and with it if a later certificate names it again. The servers' rule is unchanged.

**Test.** `TestStationGivesUpWhatANewCertificateDrops`.

**Cost.** Its other stations are interrupted once, as at a restart.
