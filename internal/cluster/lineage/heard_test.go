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
