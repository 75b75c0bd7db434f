package custody

import (
	"testing"
	"time"
)

// Register 101 of the first substation is given to the second, and then given back.
func TestKnownBugSlipJoinsTwoSubstationsWithNoRegisterInCommon(t *testing.T) {
	owner, sound := func(string) string { return "p" }, map[string][]int{"a": {1, 101}, "b": {201}}
	site := siteOf(sound)
	ledger := Presumed(site, owner)
	for _, registers := range []map[string][]int{{"a": {1}, "b": {201, -101}}, sound} {
		next := siteOf(registers)
		ledger, site = ledger.Changed(site, next, owner, owner), next
	}
	if len(new(Index).View(Registry{Site: site, Owner: owner, Ledger: ledger}).splits) == 0 {
		t.Error("they count as two units, so update docs/known-issues.md")
	}
}

// Registers 1 and 101 are at one address, in two substations.
func TestKnownBugNewDeviceWaitsForADeadMachineThatHadItsPrivateAddress(t *testing.T) {
	withSite(t, func(w *world, p, _ *process) {
		p.end(false)
		w.change(func() { w.units[1] = "" })
		w.change(func() { w.units[101] = "b" })
		if w.run(time.Minute); w.readerOf(101) != "" {
			w.Error("it is read, so update docs/known-issues.md")
		}
		w.stopped("p")
		w.expect(2*time.Second, 101, "q")
	})
}

// No server can rule out a loan from before the restart.
func TestKnownBugNewUnitWaitsAfterARestartOfAllServers(t *testing.T) {
	for _, restarted := range [][]int{{0}, {0, 1, 2}} {
		withSite(t, func(w *world, _, _ *process) {
			w.restart(restarted...)
			w.change(func() { w.units[3] = "b" })
			if w.run(4 * time.Second); (w.readerOf(3) == "") != (len(restarted) == 3) {
				w.Errorf("after %v restarted it is read by %q, so update docs/known-issues.md if the bug has gone", restarted, w.readerOf(3))
			}
			w.expect(sharedWait, 3, "q")
		})
	}
}
