package custody

import "testing"

// The scenes cannot see this, since a station that has had a device always leaves a past.
func TestLedgerForgetsATenureWithNoDevicesAndNoPast(t *testing.T) {
	ledger := Ledger{{Station: "a", Version: 1, Devices: []Device{1}}}
	if left := ledger.Amended(&Amendment{Tenures: []Tenure{{Station: "a", Version: 2}}}, 0); len(left) > 0 {
		t.Errorf("the ledger still has %+v", left)
	}
}
