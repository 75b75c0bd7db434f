package ondemand

import (
	"testing"

	"halden.example/bracket/internal/engine/cover"
)

func TestRecentReadIsOfferedToACoordinatorWhateverItsOwnPartNeeds(t *testing.T) {
	for _, forOthers := range []bool{false, true} {
		all := Offers{offers: []Offer{{Candidate: cover.Candidate{Gain: 1, Cost: 1}, recent: true}}, ForOthers: forOthers}
		if offered := len(all.Usable(nil, 0, Plan{Need: 3})) > 0; offered != forOthers {
			t.Errorf("with ForOthers %v, offered is %v", forOthers, offered)
		}
	}
}
