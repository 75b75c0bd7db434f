package lineage

import "testing"

func TestEarlierReleaseRanksLogsAlikeAcrossARollback(t *testing.T) {
	shared, lost, later := Position{1, 10, 5}, Position{2, 20, 9}, Position{3, 30, 8}
	givenUp := Summary{History: History{Runs: []Position{shared, lost}, Confirmed: lost}}
	kept := Summary{History: History{Runs: []Position{shared, later}, Confirmed: shared, RolledBack: 25}}
	outrankedOnce := func(a, b Summary) bool {
		return b.History.Lacks(a.History.Confirmed) && a.History.Has(b.History.Confirmed)
	}
	told := func(own, to Summary) Summary { return Heard{{Server: 1, Disk: to}}.Telling(0, 1, own, true) }
	if heard := told(givenUp, kept); outrankedOnce(heard, kept) || !kept.Outranks(&heard) {
		t.Error("a server that has been through the rollback stands aside for one that has not")
	}
	if heard := told(kept, givenUp); outrankedOnce(givenUp, heard) || !heard.Outranks(&givenUp) {
		t.Error("a server that has missed the rollback shuns the others")
	}
	if told(kept, Summary{History: History{RolledBack: 25}}).History.Confirmed != shared {
		t.Error("an unconfirmed change is told as confirmed with no rollback between")
	}
}

func TestEarlierReleaseIsWarnedOffALogThatWasGivenUp(t *testing.T) {
	shared, lost := Position{1, 10, 5}, Position{2, 20, 9}
	log := func(rolledBack uint64, runs ...Position) *Summary {
		return &Summary{Cluster: "site", Voter: true, History: History{Runs: runs, Confirmed: shared, RolledBack: rolledBack}}
	}
	givenUp, kept, lagging := log(0, shared, lost), log(25, shared, Position{3, 30, 12}, Position{3, 31, 14}), log(25, shared, Position{3, 30, 8})
	givenUp.History.Confirmed = lost
	warning := func(own, to *Summary) []Witness { return Heard{{Server: 1, Disk: *to}}.Warning(0, 1, own) }
	shown := warning(kept, givenUp)
	if len(shown) != 1 || !shown[0].IsWarning() {
		t.Fatalf("the server is shown %+v", shown)
	}
	w := shown[0]
	if w.Full = false; !w.Contradicts(givenUp, 25) || w.Contradicts(kept, 25) || w.Contradicts(lagging, 25) || w.Contradicts(givenUp, 26) {
		t.Errorf("%+v must stop only the log that was given up, and only until the next rollback", w)
	}
	if len(warning(givenUp, kept))+len(warning(kept, lagging))+len(warning(log(25, shared), givenUp)) > 0 {
		t.Error("a log that may win is warned")
	}
}
